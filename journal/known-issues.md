# Tests that are expected to fail

Each bug that stays open needs a test that shows it, and chance in such a test must not fail the whole run.

| Option | Verdict |
|---|---|
| ctest's `WILL_FAIL` | Any failure would count, also that of a script which no longer starts. And a bug that hides once would fail the run. |
| Rewrite each find for the simulator | Most rest on real disks, sockets or processes, which is why the simulator had missed them. |
| The finders' own scripts, in a step of their own | Taken. A script exits with 1 on its symptom alone, and `--control` shows that it can pass. |

The scripts came from a dozen testers, each with its own rig. They were formatted by a tool, and those of one tester share a rig. Merging the rigs would have meant rewriting scripts whose worth is that they were seen to fail.

A script that makes protocol frames by hand passed at first, "after 0 sessions": the protocol had changed, and the node took none of them. It now counts that as unable to judge. **Read the evidence of a test that passes.**

## Finds that are open, and were not tried

Lost data and wrong answers came first, and the time ran out before these. The README has a line for each cause.

| Family | Finds |
|---|---|
| Room is miscounted | `disk-thinned-once`, `record-read-backlog-keeps-quota-full`, `disk-open-segment-holds-quota`, `disk-quota-ignores-followers`, `disk-follower-full-for-good`, `disk-full-btrfs`, `disk-shelf-ignores-quota`, `stress-backlog-copied-per-reader`, `disk-replay-outruns-shelf` |
| Full shards | `stress-k26-subscriber-holds-full-shard`, `stress-swamped-full-shards-deadlock`, `stress-awaited-client-refused-for-good`, `record-awaited-progress-stuck-at-quota`, `stress-quota-ignored-for-awaited-shard`, `stress-quarantine-blinds-healthy-guard`, `stress-k25-catch-up-fills-disks`, `stress-k35-absent-reader-stops-brakes` |
| Sessions | `guards-sessions-abort-node`, `leads-empty-items-skip-permit`, `links-session-names-run-out` |
| Paths and lines | `reports-one-broken-link-stops-work`, `stress-k31-client-cut-from-leader`, `reports-slow-name-blocks-all-nodes`, `clients-large-message-never-crosses-slow-line`, `reports-far-client-never-connects`, `clients-subscriber-timeout-ten-seconds-late`, `reports-client-connects-to-itself-on-node-port`, `core-backlog-never-crosses-thin-link`, `core-mtu-black-hole-cuts-links`, `core-link-stays-on-tcp-for-good`, `core-lost-keepalive-ends-healthy-link` |
| Long turns and backlogs | `stress-k30-large-state-endless-elections`, `stress-large-entry-starves-heartbeats`, `order-dead-loop-member-stalls-rest`, `stress-k39-nanosecond-chain`, `stress-sink-retries-stall-shard`, `stress-pending-actions-scanned-each-step`, `stress-k28-pause-outlasts-its-cause`, `core-slow-backlog-deposes-every-leader`, `core-others-backlog-blinds-healthy-guard`, `core-tardy-backlog-blocks-the-thread`, `core-overrun-unrecorded-without-timer` |
| A node's surroundings | `reports-helper-process-keeps-node-port`, `reports-sink-changes-folder-kills-node`, `reports-closed-output-quarantines-at-restart`, `operator-edited-files-turn-quarantine-into-outage`, `guards-broken-key-files-taken-up`, `clients-forked-child-client-deadlocks`, `reports-bridge-aborts-when-log-fails` |
| New code | `tools-restart-swaps-state-fields`, `tools-crash-in-new-code-start-quarantines`, `operator-k33-disk-lost-after-new-code` |
| The SDK and the planner | `order-write-after-end-quarantines`, `order-together-parted-by-failover`, `connectors-python-sink-opened-on-other-thread` |

`leads-empty-items-skip-permit` looks like one line: count an empty item only for a port that the permit has. But such an item also keeps the place of a refused message, and a replay compares those places.
