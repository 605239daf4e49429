# Layers, and a quicker CI

**The problem.** At ddfbb37 the whole of `.ci/run` took 59 minutes on 32 cores, and `src` had 35 folders side by side, one of them with 9,000 lines. Counted in processor time, a plain build took 9,500 s, the tests 2,900 s, and the linters 20,400 s. So it was compiling and linting that were dear, and not testing.

## The tree

The libraries are grouped into nine layers, and `shard` is split by job. A script made the move, and changed only paths and the check of layers.

| Option for includes | Verdict |
|---|---|
| With the layer, as in `copies/storage/log.hpp` | It touches every file, so all open work would conflict, and a library that changes layers does so again. |
| As before, with each layer on the include path | Taken. `tools/layers.py` still refuses an include from a later library. |

## CI

| Change | What it gains by itself | What it costs |
|---|---|---|
| Ten files are compiled as one | A full build went from 9,500 to about 4,500 s. Nearly all of a file's time was its headers. | Names in anonymous namespaces must differ within a library. An edit compiles its nine neighbours too, so `shard` is grouped by job. |
| clang-tidy reads the same groups | 3.4 to 4 times quicker on two sample groups. It now checks about 240 units, and no longer 831. | Its check for an unused `using` sees only the main file, so `tools/lint.py` has one of its own. |
| ccache, with paths made relative | One library in a second checkout took 1 s, and 75 s before. | Nothing with an empty cache. |
| The sanitizers' builds and the linters run at idle priority during the tests | The tests use about 8 cores of 32. Not timed alone. | Memory and caches are shared with the tests. |
| No thread sanitizer for suites that start no thread | Thirty simulator seeds took 8 s plain, and had not ended after 190 s under it. | A suite that gains a thread must leave the list. |
| The known issues' scripts leave CI | They could not fail it. Not timed alone. | A script can rot unseen, so run `./dev known-issues` before a release. Only their lines in the README are still checked. |

Precompiled headers gained 12% in one group and nothing in another, and were left out. The three passes of tests still take turns, since load had caused most of the recorded chance failures.

## Two kinds of test

By ccea1b71 the tests had grown, and their three passes alone took 388, 807 and 440 s. A whole run took 1,590 s with a warm compiler cache, and 2,239 s with one that was largely cold. That run used 42,000 s of processor time, so no order alone could bring it under 1,310 s.

The logs showed where the time went. The simulator's six tests each take 12 of ctest's 16 slots, so they left four for tests that mostly wait. Under the address sanitizer they ran on alone for the last 250 s.

| Change | What it gains by itself | What it costs |
|---|---|---|
| Simulated suites run in a second ctest, at the lowest priority, beside the passes | The plain pass falls from 388 to 252 s, and the address sanitizer's from 807 to 382 s. | Up to 16 more busy processes, which give way to the others. |
| 282 more simulated tests are left out under the thread sanitizer. `strace` showed that their suites start no thread or process. | That pass falls from 440 to 313 s. | Nothing, while they stay so. |
| Programs with the undefined-behaviour checks are linked at a fixed address | `tagwarden` had 136 MB of relocations. A start falls from 0.31 to 0.15 s of processor time and from 57,000 to 18,000 page faults, and the file from 564 to 428 MB. A test starts dozens. | That build no longer tests the program at a random address. The other two do. |
| Thin archives under the sanitizers | Each library's objects are on disk once, and no longer twice. | |
| The stated costs are above any measured time | In a folder that had run before, the tests that were meant to start first started after 200 to 450 s. | |

The passes' new times come from replaying the logged times of each test in the new order, and not from a run.

Cheaper compiler settings were tried on one group of tests, and left out. With the address sanitizer it took 76 s as it is, 77 s with no debug information, 73 s with huge pages and a larger heap, 64 s at `-O0` and 55 s at `-Og`. The last two would slow the tests themselves. No check of clang-tidy takes over 14% of its time.

## Tests that failed by chance

None got a retry or a wider limit.

- Both tests of a stop that is killed raced with the stop's own end. A silent client now keeps the stop from ending.
- `NeedlessWork` and `DirectoryWork` compare processor times. A busy host only adds to a time, so each now takes the least of five. Their limits are unchanged.
- Two waits in the tests of a command's age had been widened with no reason. They hid a fault, and are [back where they were](anchors.md).
- Two new tests of tried backups needed the tried log to be ahead, which it was only by chance. A log that is not ahead is rightly set aside, and not refused.

## Parts side by side

At f59e0f14 a run took 41 to 45 minutes: the disk's suites, then the sanitizers' builds, the three passes, and last the known issues for up to 870 s. The aim was 30 minutes, with nothing left out.

`tools/all-checks` now gives the sanitizers' builds, the linters and the simulated suites the lowest priority, from the end of the ordinary build on. The known issues that need no quiet host run beside the ordinary pass, and the disk's suites beside the address sanitizer's.

**It missed the aim.** One run of 3304c5dd took 37.6 minutes. The sanitizers' builds and the linters were mostly up to date, and for its last 15 minutes the host also ran seeds, a build and other tests. No run was made on an idle host, or with an empty cache.

| Part | Seconds | Beside it |
|---|---|---|
| The ordinary build | 100 | |
| The ordinary pass, and its tests for a quiet host | 450 and 52 | The other known issues (128), the simulated suites (270), and both sanitizers' builds |
| The port's known issues | 277 | The linters |
| The address sanitizer's pass | 574 | The disk's suites (114), and its simulated suites (957) |
| The thread sanitizer's pass | 625 | |
| Their tests for a quiet host | 75 and 99 | |

What stands in the way is that the real-time passes take turns: they are 1,875 s. The run used 36,000 s of processor time, half of what the host had. Running both sanitized passes at once might reach 28 minutes, but load is what has made tests fail by chance, so that needs several whole runs to judge.
The lowest priority has a cost too. Beside other people's builds, the sanitizers' builds were under half done after 14 minutes.

Cheaper compiling was tried again, on two or three groups, and nothing was kept.

| Tried | Result |
|---|---|
| `-O1`, `-Og` or `-O0` with no debug information | 20.1 s became 18.1 to 19.9, and 47.9 became 39.5 to 44.6. Parsing and instantiating alone take 15.8 and 27.9. |
| Boost.PFR begins its search for a struct's fields at 62, and not at one for each bit | Clang's trace had put 17 s on one variant's codec, so we guessed at this. GCC gained nothing: 41.1 s became 43.5. |
| A larger heap before GCC collects | It gained 7 to 14%, for up to 26% more memory. |
