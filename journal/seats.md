# Seats and pools

## The problem

A carrier was a row in the federation file. Commissioning one took a stop and a change, and no carrier could drive into another zone: wiring each of 3,000 machines to every zone comes to 30 million messages a second.

## The options

| Option | Why not, or why |
|---|---|
| Rewire while running | Channels are numbered, and links and logs use those numbers. Each new connection needs an agreed tag on both sides, at every border crossing. |
| One federate for each zone that keeps a map of its vehicles | Needs no runtime support. But one vehicle's crash or silence is then the zone's, and nothing stops a vehicle from reading another's commands. |
| **Fixed seats, which change hands** | Chosen. No number changes its meaning, and a vacant seat is a port that has [signed off](signing-off.md). |

## A tenure ends in a step

A seat must not change hands while its federates still owe work to the last holder. Testing that from outside needs a rule for each thing that they may wait for, and frontiers are not logged.
Instead each federate gets an event at the sign-off's tag. It waits for that as for any other, under its own maxwait, and is vacant once it has made the step. So being free follows from the log, and a replay needs nothing new.
The same step lets it react to `presence`, and pass on what it has summed up.

Everything due after that step is dropped. A delay inside a seat would therefore lose a holder's last saved move, and the planner refuses one. Shifting each member's end by its delays was the alternative; readers would then get messages from a seat that they had been told was vacant.

A message to a vacant seat is dropped too, and pushes the next sign-on past its sending tag. Without that, a sender whose clock is ahead could lose a message that belongs to the next tenure.

## What a vacant seat costs

Its inputs count as known for ever, so no frontier wakes it and each message takes the path that tardy ones already took. Every output of a seat, held or not, promises no further than the shard's ceiling, above which the next holder starts.

At first each new ceiling took a visit to every vacant member that is read outside its seat. The table has the CPU that 3,000 vacant seats add to one node, with 6,000 outputs read by one federate. Each is from three runs of 3 s, in turn with the first row, on a busy host.

| At each new ceiling | ms of CPU a second |
|---|---|
| Visit each vacant member | 23 to 41 |
| Advance each of their channels from a flat list | 15 to 23. It misses the cache for the channel, the reader and the input. |
| **Visit only the reader** | 4 to 6 |

So a reader in the shard now takes a vacant seat to be silent for ever, and promises nothing past the ceiling itself, as a seat's own members do. What it knows falls at a sign-on, which also comes after the reader's last step.
Letting one vacant input stand for the others was considered, and is wrong: a seat's last holder may have promised past the ceiling, and another seat can be taken before that.
A channel to another shard or seat is still advanced, a round of snapshots holds each vacant member, and the look for long holds reads a line of each.

## A holder that has vanished

The plan was to log a maxwait of zero after 100 ms of silence. But a guard reads its zone as well as its vehicle, and would then time out a zone that is on time.
Only the wait for the silent port drops. It needs no record of its own: the port's progress and the earlier timeout are in the log, so `verify` derives the same rule.

That rule first held only inside the seat. But a fusion that answers each pose has no timer, so it times nothing out, and its zone waited a whole maxwait at every tick until the seat expired. It now holds for any derived maxwait in the shard, and for a seat's federates once all its ports are silent.
Whether a maxwait is derived had also been copied into the seat's description, so `apply` refused to give a guard a fixed one. The copy is gone.

## What the simulator found

Seeds from 5,000,000 on add ports that park and are wrecked, and a pool with one rider more than it has seats. The first 250 passed, and the next 2,400 found three faults.

| Fault | Cause |
|---|---|
| A worker spun for ever, in 7 seeds | Before a timeout, a reader looks upstream for a sender that could still run. A vacant port always can, but one that nobody outside its seat reads had been spared its promises, so it never got anywhere. |
| A holder was refused its own commands, in 3 | A tenure was named by its pool, holder and first tag. A holder that is forced off and asks again within 25 ms gets another seat at the same tag. It is now looked up by the seat. |
| An input that waits for ever was timed out, in 1 | The rule for a vanished holder did not ask whether there was a wait to drop. |

Adding two optional fields to every published item was a mistake too. They made a plain item 34 bytes where it had been 32, which two tests of a stopped shard's allowance noticed. Only signs and seats' items carry them now.

Ten bugs were then planted, one at a time, and each was caught within its first 12 seeds.

| Planted | Caught by |
|---|---|
| A sign-on ignores the ceiling | `verify`, and a message behind a frontier that was on the wire |
| The ceiling is raised and not logged | That frontier, after a takeover |
| A snapshot's sign-off is not restored | `verify`, and the client's count of its sign-ons |
| The next holder gets the last one's state | The comparison of a snapshot with a new instance |
| A message from before the tenure is read | `verify` and the replay |
| A seat's outputs promise past the ceiling | The engine's own check of writes |
| A seat is given out before its last step | `verify` |
| A holder that asks again is not given its seat | A stop that never ends |
| An item's tenure is not checked | The holder, which is refused for a stranger's progress |
| A holder's subscription reaches back | That holder's record of what it read |

## A holder missed its last messages

A tester's record showed that 21 of 536 tenures ended with an error before their last one to seven outputs, with no fault. A feed was ended as soon as the next holder signed on, which is before the last holder's outputs are committed. It now gets a last tag at that moment, and ends once it has passed the entry that was open then.

That left a subscription which had to resume after that sign-on, as in a failover, since a shard kept only a seat's latest tenure. The feed could find the tenure's bounds in the log, but a ticket must be checked before the first message goes out, and the sign-on may be trimmed while the sign-off is still ahead of the cursor.
So the record of a sign-on lists the seat's holders within the replay window, at about 40 bytes each. The leader prunes the list as it writes the record, so replays, snapshots and changes needed nothing new.

## A message that was late for a holder who had gone

A seat's federate may time an input out and make its last step. The message that then came was dropped like any other to a vacant seat, with no record, and so were tardy messages that still waited for their handler.

| Option | Why not, or why |
|---|---|
| Keep the seat until every input has passed the sign-off | One dead sender would fill the pool. |
| Run the handler on the old state | The state must be kept beside the next holder's, and all that a handler can do is to schedule actions, which would be dropped. |
| **An ordinary tardy record, with no handler** | Chosen. It takes the path of all tardy messages, so it is rationed, snapshotted, counted and kept among the incidents as they are. |

A federate needs only the tag of its latest last step: whatever is due by then is a past holder's. After several handovers that also reports a message that was sent between two tenures, which errs on the safe side.
Actions and delayed messages that are due after the last step are not late, and get a `Dropped` record. `verify` derives both kinds by itself.
In 401 fleet seeds, 417 messages came too late for a past holder, and 982 actions and 306 delayed messages were dropped. With the old drop put back, the eighth seed failed.

## A holder's tenures overlapped

The outside check gave a spool two shifts before the run's first tag. It got two seats that both began at tag 0, and billing read its moves as 1, 4, 2, 5, 3, 6. The same could follow any message that was tagged ahead of the clock, since a tenure's first tag depended only on its seat.
It now also comes after the holder's earlier tenures in that pool. A floor kept in the spool would not have covered ports that stamp their messages, or other publishers. The price is that a holder who had gone far ahead cannot escape that by leaving and returning.
