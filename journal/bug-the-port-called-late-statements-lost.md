# The port's driver called statements lost that its subscriber had yet to read

**Found by** `port.driver`, which failed once under the address sanitizer on a busy machine: "2 statements never came, from 18 s on", after a stop at 19.546 s.

**Nothing was lost.** The statements go to a durable subscriber, `tail`, and not to a sink. With the plain build on one core, and its processes paused at random in one run of three, the same failure came in 3 of 54 runs.
Each time both statements were in the ledger's log, `tail` had exited with 1 and said that it lacked some, and it printed them in the next run. In no run did it exit with 0 and lack any.

**Cause.** A stop waits only for subscribers that are connected. The driver starts `tail` once the nodes are ready, and `--for 2s` can be over before that has found a leader. The driver allowed it one second.

**Fix.** It allows 10 s of running, and checks the rest from the log as before. That alone would be weaker, so the tests gained two checks that do not race the stop:

- If the last run left statements unread, the port runs on until the subscriber has printed them all. The last second used to be excused from that.
- With no stop to end it, the subscriber must read on across a killed node.

The driver also looked for `tail`'s reason in only the last 500 characters of a log that `publish` writes to as well. It reads all of it.

| Option | Verdict |
|---|---|
| Have a stop wait for an absent durable subscriber | One that is switched off would suspend every stop. |
| Excuse only a `tail` that never subscribed | A change of leader just before the stop leaves one behind too. |

**Tests.** `test_a_subscriber_may_miss_a_short_run_but_not_a_long_one`, which fails with the earlier check.

**Cost.** `--verify` no longer fails for a subscriber that is 1 to 10 s behind. It says how many statements are left.
