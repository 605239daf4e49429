# The page's tests failed on a slow host

**Found by** CI. `monitoring.fleet_page` failed after 45 s, and `monitoring.outage_page` after 222 s and 312 s under the two sanitizers. The output was not kept, so the causes below are those that could be reproduced. The first fits the times of `outage_page`, whose waits end after 90 s. The second or third fits that of `fleet_page`.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| `outage_page` waited in vain for "does not answer", in 2 cases of 8. | The product. While its node was down, each try to refresh wiped the failure of a `why`, and left "Asking…" for good. The words stood for under a second. | A failure stays. An answer is withdrawn, and so is one that is on its way. | The same case now looks again after two more tries. |
| `fleet_page` found "node0: stalled" in place of "silent sender", in 2 runs of 9. | The product. Stalls less than 500 ms apart join into one outage, which took in a silent vehicle's timeouts for as long as the host was busy. | Where no message was tardy, a stall explains only the timeouts next to it. | `Report.DoesNotBlameAChainOfStalls...` |
| `fleet_page` found a second trouble, `commits`, in 2 runs of 17. | The test took one look, while a sync was slow. | It waits for exactly the expected list. | |
| `page` found no field for the token, in 2 runs of 12. | The product. A caller without the token had 5 s, and the page's scripts are fetched without it. The server's thread has a low priority, and used up that time itself. The page then stayed blank. | Such a caller has 60 s. The oldest of them still gives way when 128 connections are open. | `test_a_node_that_stood_still_for_seconds...` |
| `outage_page` found "3 of 3" records, in 1 run of 9. | Most likely the test. An incident with a few tardy messages opens on those, and the test meant its timeouts. | It chooses the timeouts. | |

**Other races in the tests,** found by reading. None of the expected values has changed.

- A click could come down after a refresh had moved its element. `click` aims again until the element has had it.
- `freeze` waits until the process has stopped.
- One look at the metrics, the vehicles, a command's JSON or the incidents on disk became a wait for the same value.
- A share's span was measured from the end of the page's loading, and not from its start.
- `nodes_page` gave `apply` 3 s to decide. It now ends `apply` once the page shows the decision.
- A node that misses the last reading rightly gets no link, so that step is repeated until the reading had all nodes.

**How it was reproduced.** Three or four copies on two cores passed 15 runs of 15, and two under the thread sanitizer passed too. What worked was to slow the test itself, by up to 0.8 s before each command to the browser, and to preload a library that holds one sync in 40 for up to 3 s or 8 s.

**Afterwards.** With three to six copies on two or three cores, `fleet_page` passed 24 runs of 24, of which 18 had the slow syncs. `page` passed 15 of 15. `outage_page` passed 3 of 3, its first case above 8 of 8 with the slow browser, and its last 16 of 16. The page loaded 18 times of 18 beside six browsers.

**Wrong turns.** With syncs that slow, the tests that wait for "Healthy" under a budget of 150 ms fail, and are right to. Choosing an incident by its counts alone opened another with the same counts. Four runs failed at the moment when the shell that had started them ended, since the kernel thaws an orphaned process group.

With six browsers and eighteen nodes on two cores, 60 s was not enough, since the browser gave up first. A starved server loaded its certificates anew for every call. It now does so only when their files have changed.

**Cost.** An idle stranger's connection stays open for 55 s longer.
