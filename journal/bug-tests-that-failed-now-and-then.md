# Tests that failed now and then

A whole run failed, and only the end of its log was kept, which named no test. `./dev test --sanitizers` now repeats its failures last. To find the candidates, every real-time test was run under each set of sanitizers at a load of 50 to 190, with its data in memory, and in the plain build on a disk that was swamped.

| Test | Cause | Remedy |
|---|---|---|
| `monitoring.outage_page` | A bug in the page, which showed if a question was open as its node died. | [Fixed](bug-page-untrue-without-leaders.md). |
| `outside.promises_hold_under_faults` | It ends only once `status` is healthy. For that a chain of commits must fit in a maxwait of 20 ms, and the kept record had commits of up to 320 ms: over 500 threads on the host were waiting for the disk. The verdict was true. | It runs once the builds, linters and other tests have ended. Its limits, workload and seed are unchanged. |
| `outside.power_cuts_with_other_code_or_a_lost_sender` | Under the thread sanitizer at that load, a client took up to 7 s to start, and the test kills each every few seconds. A publisher then went too long with no receipt. That is the likely cause, and no safety check failed. | The same. |
| `Up.NothingIsTrimmedAhead...` | It took the folder `code` for a log, and gave up at that error. So it depended on the order in which the file system lists a folder. | It reads only the shards' folders. |
| `recording.it_keeps_to_its_size...` | By reading, its mark raced with the filling of the box. | The filling begins after the mark. |
| `python.deploy_test` | A trial passed code that had not run yet. | A trial now counts from the code's first step. |
| `Forwarded.StatusFindsTheNode` | Its forwarder took a free TCP port, and then failed to bind. By the code, that number was in use for UDP. The transport's `Middleman` did the same. | Both try ports until one is free for both. |
| `EverySignal` | A node spun on a bus error that came as its modules loaded. | Fixed. |
| `port.driver` | No failure, but its 18 cases took up to 300 s in a row. | Each is a test of its own. |

**The wrong guess.** The check of `up --verify` has a low priority, so the fourth row looked like a lack of processor time. But it also failed in the plain build with idle cores, and only with its data in memory.

Seven tests of rolling restarts ran out of time while syncs took seconds. They are unchanged. The sanitized builds wrote those gigabytes, beside the plain tests, and now come before them.

Four more failed beside those builds, and pass after them. One was the port with live changes, which also said that some of a vehicle's moves were never billed. That looks like the [lead of the overloaded port](known-issues.md#what-the-fixes-of-040-left), and was not traced.

## The second failed run

That run named 17 tests, on a host that was slower than ours. It kept the output of none but one.

| Tests | Cause | Remedy |
|---|---|---|
| Twelve cases of `port.driver`, under the thread sanitizer | The split above was a mistake. Each such port takes three to four cores, and a first run of ctest starts them all together. On 12 cores, 14 of 17 failed again, with nodes that answered nobody. Our own runs had passed on quicker cores. | They take turns, as they did before the split. The sanitized passes also run 11 tests at once on 32 cores, and not 16. |
| `Change.KilledAfterAnyStep...` ran out of its 600 s | It makes 27,000 syncs, which take 2 s on our disk. At 22 ms each they take the 600 s, and every other test waits behind them. That host's syncs were not measured. | CI keeps the tests' files in memory. Only the suites about files also run on the disk. No test relied on a real disk for a power cut. |
| `RandomFaults.NorWhenHeirs...` ran out of its 600 s | It has only the time that other tests leave. Three like it passed there after 501 to 553 s. | They get the 1,800 s of the simulator's seeds. Their seeds and simulated limits are unchanged. |
| `Backups.HasTheSettingsAndTheCode...` | Unknown. Its `apply` has a trial with a budget of 900 ms, which slow syncs would fail. | Its files are in memory too. |
| `monitoring.fleet_page`, `monitoring.outage_page` | They have [a file of their own](bug-page-tests-on-a-slow-host.md). | |

So arranged, all 1,614 real-time tests passed under the thread sanitizer on 14 cores that compilers shared, at a load of 100 to 150. That is a better trial than a whole run on a quiet machine, which had passed.

The cost is that CI no longer runs whole clusters on a real disk, apart from the known issues' tests. `./dev test` still does.

## A ratio of two costs

`SinksThatHaveFailedShareOnePassOverTheLog` compared two spans of its thread's time, with a limit of 16 times. It had been steadied three times, and on a crowded host it still came to 19. A thread's time is no measure of work while others empty its caches.
It now counts the log's reads, with the same limit. They are 3,764 against 463 in calm, in every run, and 272,193 if each sink reads alone.

`python.loading_test` ran its 41 cases in turn, and passed its limit of 600 s beside eight builds. The five longest Python suites now run case by case.

## A link's test that never ended

`DatagramsHideTheirFrames...` hung once under the address sanitizer. It sends until twenty datagrams have passed, and its nodes did not hold their ports for UDP. If another test had that port, the link would rightly stay on TCP, and the loop would never end.
Its middleman also took only the first call, though a node whose own port is taken calls again. Both were found by reading, and mended. The hang was not reproduced.

## A child that never ran its program

Under the address sanitizer, a test hung as it started a command. The debugger showed its child spinning on the sanitizer's own lock, which another thread had held at the fork. The spool's handler for forks was making its list of claimed files there, at first use. The list is now made as the program starts. No test shows this, since it needs that very moment.
