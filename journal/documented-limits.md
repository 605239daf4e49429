# Five documented limits, tried

The manual admitted these, and nobody had tried them. A model did. Four stay, each with a known issue's test.

## A damaged last write passes for a torn one

It shows on real nodes. Two confirmed a message while the third was down. With both marks zeroed and both last writes damaged, `status` was healthy and the message was gone. With the marks kept, it was not healthy.

A write that was synced and then damaged leaves the same bytes as one that was torn and never confirmed. Only a second durable write, between the sync and the confirmation, can tell them apart. These options were weighed, and the first has [since been built](bug-damaged-last-write-passes-for-torn.md) for shards that are not realtime.

| Option | Verdict |
|---|---|
| Sync the mark before each confirmation, as an only copy does | It would close the hole, with two syncs in a row for every commit. The message is gone from both disks either way, so it buys a halt in place of silence. |
| Sync the mark when idle | A busy log always has a last write. |
| Warn of each dropped tail | Any power loss under load would warn. |

## A flag's complement

Two versions of `~` [had failed](bug-python-values-misread.md). A third prototype, over the real codec, raised in `&=` when it would drop an unknown bit. It raised for the sound `faults &= Fault.WET` too, which would quarantine a right program, and `faults = faults & ~Fault.HOT` still gave 0.
While `~HOT` is the object `WET`, no `&` can tell which was meant.

## Incident records and a second disk

`status --copies` [already waits](bug-false-go-aheads.md) until a copy has borrowed. Trying the other half, full disks, found [a bug](bug-large-incident-quota-keeps-nothing.md).
With [next to no room](bug-nearly-full-disk-keeps-no-incidents.md) on every copy, records still go. A reserve for them only moves that point, and to hold the log for them would stop commits for the sake of diagnostics.

## Folders that are created twice

This did not show. On five nodes, all three folders of one shard were deleted and made again. `--join` was refused, since the start had passed. After `--replace` the shard halted and said why. After a plain `init` they were another federation, and `status` said so. The manual's row now says that.

## A resumed snapshot of memory

In the simulator a follower went back to its earlier self, after it had helped to commit entries that the third copy lacked. A leader that lived refilled it (`ResumedMachine.IsRefilledByALeaderThatLives`). If the leader died first, the other two went on without those entries.

No protocol can mend that. Both survivors are in just the state of a run in which the follower was paused and nothing was committed, and there they must go on. Peers could remember what each start acknowledged, but only the dead leader heard it.
A hypervisor's generation id could tell the node. There was no virtual machine to try that on.

**A second reader** agrees, with one condition made plain: the proof assumes that the shard must go on after a short pause and a leader's death. A copy could instead recover afresh whenever its clock slips against its peers'. That would catch snapshots older than some threshold, but not the test's, which goes back by milliseconds. Every longer pause of a virtual machine would then leave the shard unable to bear its leader's death. It was not built.
