# The same bytes on every host

Figures are from a shared and loaded 32-core virtual machine with glibc 2.36.

## The problem

We had turned off the compiler's fused multiply-add, and took that for enough. But the C library has two builds of its common functions, and picks one by the processor.
With the features masked on the followers, a federate that called `sin` was quarantined at the first failover. Small gateways and plain virtual processors really lack them.

| Of a million arguments | Results that differ | Fused | Plain |
|---|---|---|---|
| `sin` | 678 | 28 ns | 35 ns |
| `exp` | 710 | 11 ns | 11 ns |
| `log` | 34 | 10 ns | 10 ns |
| `tan` | 3 | 30 ns | 32 ns |
| `sinh`, which has one build and calls `expm1` | 642 | 27 ns | 30 ns |
| `tgamma`, likewise | 1,000 | 117 ns | 133 ns |
| `fma` | | 4 ns | 138 ns |

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Ship a correctly rounded library, and let the program's symbols shadow the system's | It would also make versions and architectures agree. We found none packaged that has all the functions. |
| Shadow only the functions that have two builds | `sinh` and `tgamma` show that the library's calls to itself would still pick. |
| Make the fused code the standard | Old logs would need nothing, but a processor without it could only be refused. |
| Ask operators to set `GLIBC_TUNABLES` | An option is forgotten on the one host where it matters. |
| **Start again with that variable** | It covers C++, Python and every library at once. It masks only FMA and FMA4, so `memcpy` keeps AVX2. |

`init`, `pack`, `up` and `change` do it too, since a default parameter may be computed as the module loads, and its bytes go into the plan.

## Logs of 0.1.0

They were computed with whatever the host picked, and a process has only one choice, so it cannot replay with one and go on with the other. The plan therefore says which.
An old plan keeps its hosts' choice, and a `change`, which starts new logs from snapshots, ends that.

## What is refused

Refusing every host with another library would have stopped federations that never call it, and that had run on mixed hosts. So a node reads which functions its loaded code imports,
and two nodes compare those that both use, if they share a shard with federates.

Samples cannot prove two libraries equal: `tan` differs three times in a million. The version cannot either, since a library can be patched or preloaded. Both go into the digest.
A build id would be exact, but every security update of the C library would then need a full stop.

Peers cannot see that all hosts were upgraded at once after a crash, or that a lone folder has moved. So the folder remembers its last run, until a complete stop.

## The floating-point mode

A sink runs only on the leader. One that called `fesetround` changed what the next federate on its thread computed, and `replay` then differed. Reading the mode before and after each call
took 14 ns. It is now read only afterwards, and compared with what the thread began with.

## Python's None

Python 3.11 hashes `None` by its address, so a set of tuples that held it had another order in each process. The manual called that the user's to avoid. The plug-in now gives it a constant hash before the interpreter starts.
