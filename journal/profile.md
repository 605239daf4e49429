# Packages built with a profile

## The problem

A node's profile is flat: no function of ours has over 2% of it. Small steps by hand had stopped paying, and link-time optimisation alone had gained nothing. A throw-away build with a profile as well had taken 11 to 12% less.

## What it gains

`packaging/build` compiles with counters, runs the reference port and the field port for 8 s each, and compiles again with what they counted. Both builds below ran at once on the same eight cores, on three nodes, with logs in memory and other seeds than the training's. Both loaded the ordinary module, since users build their own.

| Cores: ordinary, with the profile | Nodes | Vehicles |
|---|---|---|
| Scale 0.25, two runs | 1.63, 1.47; 1.49, 1.35 | |
| 300 vehicles with the radio, two runs | 2.09, 1.89; 1.93, 1.77 | 0.90, 0.84; 0.84, 0.80 |

So the nodes take 8 to 10% less. The vehicles gain 5 to 7%, since half of their time is the kernel's. The two flags were not measured apart.

## Where it is used

| Option | Verdict |
|---|---|
| Every build | No. Two builds that no cache can serve took 87 minutes of processor time on a crowded host, with the examples. |
| Keep the profile in the repository | No. Each edit outdates some of it, and GCC then drops that function's counts. |
| **Only the packages** | Built. CI made that build too at first. But it has no cache, takes an hour of processor time, and trains with real-time threads beside the sanitized tests. So CI tests the packages of the ordinary build, and the optimised ones are tested by hand before a release. |

The price is that the other tests run on a binary that is not the shipped one, and that two builds of the packages differ in their bytes. Results do not: federates' arithmetic is in their modules.

## What got in the way

- The vehicles' program ends by `_Exit`, which writes no counts. The first build wraps that call. We expected the same of nodes, but one that stops cleanly returns from `main`.
- GCC optimises for size whatever the training never ran, which would be recovery, `verify` and most of the client. `-fprofile-partial-training` leaves those as they were.
