# Three waits that remain

Each was found as a stall with nothing lost. In each, the disks that are up look exactly as they would in a history in which going on loses saved messages. What changed is that `status` advises only what works, and that the manual names them.

## One crash as a copy changes hands

A model testing the copies from outside killed a third node just as a copy moved: `copies5-one-crash-in-a-move-stops-shard`. From the closing of the place until both others have the new holder's claim, about 150 ms, the shard has two copies. It waits until the dead node is started or replaced. `status` advised a vouch too, which did nothing.

| Option | Why not |
|---|---|
| Honour a vouch for the filled log | The dead node's disk has the vacancy. That is [the loss](bug-vouch-leaves-stale-vacancy.md) that a vouch used to cause. |
| Keep the old holder's log until the new one has joined | It is shut out on both disks, and needs both to return, just as the new holder does. |
| Hand the place over with no vacancy: the old holder stops, and gives its ballot and the end of its log to the new one | This could close the window, and was not built. It is a second way into a place, in which safety rests on the old holder's disk remembering that it has left. It needs a model of its own first. |

## A start in a vacancy, and then a lost disk

In `copies5-sound-log-refused-after-vacancy`, n0 restarted while n2's place was vacant, so only n1 knew that start. Then both lost power, and n1's disk was replaced. The log of n0 is refused until it is vouched for, as `status` says.
A folder of n0 that was tried without n2 looks the same, and n2's log would then be the one with the saved messages. The manual had left this case out.

## A backup with a claim that no other disk has

In the known issue `backup-put-back-in-a-move`, one disk says that the dead node's place is vacant, the other that it was claimed, and both copies have restarted. Either may be the backup. A vouch for the sound one ends the wait, as `Vacancies.UnlessTheOtherCopyRestartsTooForEitherDiskMayThenBeTheOldOne` shows.

## A second reading

| Wait | Verdict |
|---|---|
| A crash as a copy changes hands | It is needed only while a move goes through a vacancy, so a fix is possible and remains to be built. Naming the new holder while the place is only closing would not do: the old holder is shut out from the first step, and needs both disks to return. |
| A start in a vacancy | The wait is needed, but the reason above covers only a trial that was vouched for. Comparing entries would show that n0 has all of n2's. Yet folders of n0 and n1 that were copied in the vacancy run with no vouch, and leave just these disks. To go on would make a trial's messages real. |
| A backup with a claim | It holds, and seed 104942 is this case. If the disk with the vacancy were the backup, the claim could have counted, and the dead node would have entries that neither has. |

## A handover, tried in the model

The handover with no vacancy was added to a copy of `tests/spin/vacancy.pml`. In one step the spare takes the old holder's log, roster and start, and counts at once. The old holder stores that it has left. Each other copy accepts the spare when it first hears from it.
So the move needs neither of the other two, which is what would close the window. Spin found three ways to lose a committed entry.

| Rule | Shortest loss |
|---|---|
| The old holder may claim its place again, as after a naming | The spare commits with one copy, whose disk is then wiped. The old holder claims at that disk and at the copy that never heard of the spare, and goes on without the entry. |
| It may not, if its disk says that it has left | The spare commits with one copy, whose disk is then wiped. The other closes the place under the old holder's name, which outranks the handover. The empty disk then counts the old holder's answer, and never asks the spare. |
| The same, with no closing | The old holder's disk is wiped before anybody has heard of the spare, and it claims the start that the spare has. Each then commits with another copy. This one rests on the model's start numbers, which can repeat. |

In each, only one of the two other disks, or neither, knows of a holder that counts. Today's rule is that both must, and that is the wait itself. This is no proof that every handover fails: a new order of places might mend the second loss. But it would change what every restart relies on, to shorten a wait that loses nothing. No C++ was written.
