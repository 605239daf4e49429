# Schedules

## The problem

In 0.4.0 five things had a say in which code made a step: the files on the leader's host, the code that `apply` had brought, a federate's code spans, its pending params, and what a rehearsal made of a failure.
Some were in the log, some in a node's folder, and one only in a leader's memory. Thirteen known issues gave a wrong bill because two of them disagreed, after a failover, a restore or a release from quarantine.
[Trials and mending](trials-and-mending.md) lists six. Each repair had added a rule for one case, and the outside tests then found the next.

Now there is one rule. **Each step runs with the module and params that its own shard's log gives for its tag, however late it runs.** If the module is missing, the federate waits. If it fails, the federate is quarantined.

## Options

These were weighed on paper, and only the last was built.

| | Against it |
|---|---|
| Repair the thirteen one by one | Each earlier repair had made new cases. |
| One timeline for the whole federation, with params in bundles | Old data would need a list for each federate as well, and every mend would need the shard that decides. |
| One signed module at each start, which must match the code in force | A rebuilt module never matches, nor does any amid a rolling restart. |
| **A schedule for each federate, in its snapshot** | Every federate of a release logs its state at one tag. |

A *binding* is a module and params. A `Rebind` overwrites a range of a schedule, and a `Switch` says that a federate has moved. A replay follows only switches and snapshots, so `verify` can check the one against the other.
The ordering core and the runtime lost 2,634 lines and gained 1,374, with the shard's half of `mend`.

## Choices within it

**An instance is made only when a step needs one.** A replay used to start each federate at its snapshot. If that code crashed as it started, the replay for a release crashed too, before it read of the fix. That had taken three sets of federates, written off, put off and parked, and a second replay.
Now a replay carries the bytes of the state until a step comes. A copy that may lead starts its federates once it has read the whole log, and leaves out those in quarantine and those about to switch. The heir does that once, so a takeover still finds them warm.

**A switch is logged only if it succeeds.** Logging it first would be simpler. But the log would then say that a state belongs to a module that never held it, and a change reads states by their modules.

**The first binding is logged too.** An empty schedule could have meant the folder's first module. But two hosts that were upgraded with different files would then disagree, as hosts did before.

**A span ends by what can still come, not by the clock.** A federate's is dropped once its inputs are known or closed past it, and a second has gone by, since a later leader may stamp by a slower clock.
A sink gets even a tardy message in the binding of its tag, so closing an input is not enough there: it goes by its senders' frontiers. It must also have delivered all that was logged by then, as a checkpoint says, or the next leader would repeat a message in another binding. So a sink's span goes one round later.

**An idle federate switches at a snapshot**, once it has one span left. Otherwise a federate with no events would need its first module for the whole generation.

**A mend takes effect in a replay**, as a release does. Applying it in the live leader would spare a failing sink that. But the sink could then charge by an order that is never committed.

**Followers learn of modules from checkpoints.** They used to tell each other what they had, since new code waited for them to agree. Nothing waits for that now. A leader begins a round when the set of modules changes, and a follower fetches and loads what the round names.
A leader logs no `Rebind` before it has the module, so no guard waits for a file.

**A stand-in makes no new steps.** The leader that it has served logs the state and drops the instance. So no other copy needs the stand-in, and the federate waits for its module or a mend.

## 3,000 guards at one tag

Guards used to move 256 at a time, 10 ms apart. The fear was that switching all at one tag, each with its state in the log, would miss brakes. `apply` would then have had to spread the starts.

The port ran five times with `--nodes 4 --for 30s --changes --verify` and syncs of 1 ms, on 32 cores that other work kept at a load of 35 to 65. Every ledger was exact, and there was no violation.
In two of the runs each tick's slowest brake was set beside the log's switches.

| | The slowest brake of a tick, ms |
|---|---|
| The median tick | 12.8 and 13.4 |
| The four ticks around which 2,997 guards switched | 17.1, 17.9, 18.7 and 19.9 |
| The budget | 40 |

So a switch costs 4 to 7 ms once, and nothing is spread. Of the five runs, two missed no brake, and the others had 99.999%, 99.86% and 99.82% on time.
The last of those lost them all in one stall, 0.4 s from the nearest record of a release. The other two were not traced, so it is not shown that the load is the whole cause.

## Wrong guesses

- A federate's span was dropped once its own inputs had passed it. But a seat's holder signs off at the tag that its ports have reached, and each federate of the seat makes a last step there. With a port that was behind, an idle one made that step with the later tariff.
  The simulator found it in three of about 11,000 seeds. A held seat now keeps every span from its last step on.
- A leader that lacked a release's module left the lead at once, as one does that lacks a scheduled module. The handover made a guard 41 ms late, for a fetch of 30 ms and a span that began a second later. It now waits 2 s first.
- A copy that was only loading a module counted as fit to lead. So a restarted node took its shards back at once, and they stood until its modules had loaded. It now leaves the lead where it is until then.
- The design let a tardy handler run in the binding that its federate has. A federate that made one step on trial and then idled would have run withdrawn code an hour later. So the leader switches before a handler too.
  The first version chose by the federate's next possible tag. With a silent input that is the next microstep of its last step, which no `Rebind` can reach, so it was still the trial's. The handler now goes by the time after.
- A switch cannot be logged wherever a handler runs, since that may be among its sender's messages, where a replay expects no state. Such a message waits its turn instead.
- A span that is heard of late was to begin at the federate's next tag. That leaves a casualty of a trial, and a failing sink, stuck in the code that is being taken back. For them it begins at the tag that failed.

## What it gives up

Code that cannot save its state can no longer be left by going back, because its logged steps would have to be made again by other code. An operator has to name a stand-in for it.
Code that cannot take a federate over used to be refused while the earlier code ran on. Now the federate is quarantined, which a trial finds in three members.
