# Sinks got messages again though nothing had crashed

Closes `sink-gets-message-twice`, as far as it can be closed. Found by a model testing from outside.

**How it showed.** With a clean restart after each charge, each was booked twice. A release or a handover did the same.

**Causes.**

- How far sinks had got was logged only with a batch that was written anyway, and a leader that left wrote none.
- A leader that was handing over went on delivering what it could no longer log.
- The record was one number for all sinks. Behind one that failed, all the others got everything again since then.

**Fix.** A leader *parts* before a handover, a restart or the replay for a release: it gives sinks nothing more, and proposes the place of each. A handover already waits until that is on the heir's disk.
At a stop the places are logged at once. Checkpoints have them too, so after a crash a failing sink no longer sets the others back, and `change` carries only what each lacks.

| Option | Verdict |
|---|---|
| Log after each delivery | It doubles the commits of a quiet shard, and the last entries still race the handover. |
| Deliver all that is in flight, and then part | One more commit in each handover's standstill. |
| Every sink's place in every batch | Thousands of failing sinks would fill the log. |

**What cannot be had.** A sink acts outside the log, so the act and its record are two steps. A process that dies between them leaves the same log as one that died before both, and its successor must repeat the message or risk losing it.
That covers a crash, a leader that is paused or cut off, and one whose parting cannot be committed in time. Ids are for those.

**Tests.** `SinkRepeats` in tests/recovery. They fail if a leader does not part, delivers after that, or the places are not replayed. They missed the places at a stop and in checkpoints, and so each now has a test that fails without it, as `change` has in `Carried`.

**Cost.** Format 3: `SinkPlaces`, in `SinksDone` and `Checkpoint`. A clean restart takes one more commit. Messages that are in flight at a handover wait for the next leader.

## When all nodes leave at once

**Found by** a model testing the connectors from outside (`sigterm-of-all-repeats-to-sinks`): after SIGTERM to all three nodes, a sink got its last message again.

**Cause.** The first guess was that the parting found no majority. It needs none, since copies that all start again take the best log. But the leader never parted:
it waited for a handover, and once its heirs had gone it either counted as retired or gave up its lead.

**Fix.** A retiring leader winds down whenever it has no heir, and not only if it had none at first. One that gives up for lack of followers parts first, and its node leaves once that is on its disk.
Keeping the followers until the leader has gone was not needed, and would slow every restart.

**Cost.** Such a node leaves up to two election timeouts and a sync later, within its 2 s. A leader that is cut off may log one more entry, which its successor overwrites.

**Test.** `SinkRepeats.NoneFollowARestartOfAllAtOnce`, which failed before with three copies.
