# `status`, `drain` and `restart` gave a go-ahead that lost data or stopped a shard

**Found by** models testing the operator's tools from outside, and the last by the simulator.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `operator-copies-go-ahead-for-only-copy` | `--copies` asked only whether the planned copies were current, however few. | It fails for an only copy, and names it. `--disk-of NODE` asks about one node. | `Trust.NoGoAhead...` |
| `operator-drain-ignores-death-in-trial` | Safety was judged before the trial and never after. | It is judged again last. | `Trust.ANodeIsNotRestarted...` |
| `leads-safe-to-restart-ignores-damage` | Damage did not count as a risk. | No node is safe while another copy of its shards is damaged. | `Survey.NoNodeMayRestart...` |
| A second disk could go before the first one's replacement had borrowed its incident records | A copy was current as soon as its log was. | It says that it is borrowing until those records are on its disk. Answers that were already on their way no longer use up the passes over a lender. | `Survey.ACopyIsNotCurrent...` |

A federation of one node has no other disk to ask about, and scripts wait for it with `--copies`. There it still says only that the copies are current.

**Cost.** `--copies` waits about 4 s longer after a refill that skipped entries. A script that waits with it for a federation with only copies must read `copies_current` from `--json` instead.

**Left.** "Safe to restart" does not judge load. `--copies` does not wait for the code of a quarantined federate, or notice that one copy alone has part of the window. Full disks on all copies still lose incident records.
