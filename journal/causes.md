# The true cause of an overrun

## The problem

At `15706cc`, 20 of 102,000 seeds failed P3. Each was traced visit by visit. Some causes were in the runtime, and some in the checker, which demanded what no runtime could do.
A change to the runtime makes a seed another run, so each runtime cause has a scripted test that failed first. The checker's changes were tried on the very runs of `15706cc`.

## In the runtime

| Cause | Seeds | Mend | Test |
|---|---|---|---|
| Sinks were given up to 1 MiB in one call. That was a turn of 516 ms, with nothing on record. | 40068802 | They get a quantum, and go on in the middle of an entry. | `LongTurn.ASink...` |
| A client's backlog became one entry of 22 MiB. Each thread that read it lost 7 ms, up to three times in a turn. | 40048605, 40057800 | A full batch is sealed after the frame that filled it. | `LongTurn.AFlood...` |
| The last leader's clock was 145 ms ahead. Its actions seemed not to have been scheduled yet, so their holds were not counted. | 40035109 | They count from the takeover. | `Overrun.AnEarlierLeaders...` |
| The wait for inputs after a takeover counted as a rest, so the tags behind that outage were `busy`. | 40027986, 40050666, 40096508 | A tag that runs late cancels the rests during its hold. | `Overrun.AWaitForInputs...` |
| A catch-up that waited for its commits was `busy`. | 40049373, 40058178 | That time is lost to overdue federates alone, as `capped`. | `Overrun.ACatchUp...` |
| The credit's tag held federates with a maxwait, on an idle thread. | 40090511, 40023283 | Limits are by federate, and none binds one with a maxwait. | `Credit....NoFederateWithAMaxwait` |
| Under a bound, such a federate cannot time out a sender that a limit holds. | Found later | No limit ends before the bound. | `Credit....ShortOfABound` |
| With rests cancelled, an old freeze took the blame for a bound. | Found later | A freeze is not blamed for a tag that came due after it, behind a bound. | `Overrun.AnEarlierFreeze...` |

| Turned down | Why |
|---|---|
| Queue a flood's frames, and admit a batch of them in each turn | Built. Nothing times out while such frames wait, and they then came in ahead of their readers: a test of overload failed. |
| Give sinks four quanta, so that a tick's commands leave together | Built. They are polled twice a turn, and took eight ninths of the thread: 268 overruns beside them, against 337 before and none with one quantum. |
| Let no slow commit hold a federate with a maxwait | On paper: its catch-up would fill the 64 MiB that punctual work needs. |
| Promise silence up to the bound while overtaken messages are owed | On paper: once the bound has ended, a leader with a slower clock could stamp an action before it. |
| Call a sender's backlog `recovering` | The shard has lost no time. Its thread has too much to do, which is `busy`. |

## In the checker

| What was wrong | Seeds | Now |
|---|---|---|
| It accepted a recovery's grace, a bound, one handover and slow commits each by itself, and not one after another. | 40023283, 40049373, 40058178, 40077723, 40085432 | They add up. Each is still timed, and failed handovers must be as far apart as the protocol keeps them. |
| It timed a handover by the starts of turns. | 40030218 | Also by when the entries were sealed. |
| It missed a bound that ended between a frame and the step that this let run. | 40001278, 40028988 | The end of a bound counts for each federate that was short of it. |
| It took inputs for known while overtaken messages were owed from an earlier session. | 40038423 | They are known once the last has come. Such sessions used not to be timed at all. |
| It judged a federate by whether it was under the lease at its step, and not when the bound ended. | 40083888 | By the latter. One that leaves the lease afterwards is now checked too. |
| No `busy` hold could pass 20 ms, though a federate that is sent 12 s of backlog must run that first. | 40023033, 40083570 | 20 ms, and five times the price of the federate's own steps meanwhile, since background work is owed a fifth of the thread. |

The last row accepts more than before, for a federate with a backlog and no other. The price alone was tried first. It left out the log, and other backlogs on that thread.

Four bugs were planted afterwards, and 300 seeds run on each.

| Planted | Seeds that fail |
|---|---|
| Timeouts come 8 ms late after a takeover | 77 |
| A bound is ended though it was not passed | 34 |
| Overdue work rests for 10 ms in every 40 | 27 |
| Overdue work waits for commits at a sixteenth of its bytes | 0: few seeds write that much |

## With the hot heir and moving copies

Fresh seeds were then run on each larger change. At 4ffaf69, 22 of 100,000 failed, 12 of them for a change of leader with no fault.

| Cause | Mend | Test |
|---|---|---|
| An heir replayed 25 ms of steps in one turn, and was found late in the shard that it led. | A batch that nobody waits for is sealed after a flush time of work. Replaying part of an entry was turned down: that entry may be replaced. | `LongTurn.AnHeir...` |
| A leader that lacked the code could not hand over to a copy with a longer log, and stayed for good. | That copy stands. | `Handover.ALeaderThatCannotWrite...` |
| A cycle with 1 ms of delay needed a round trip of 8 ms for each tag, and 4.5 s to pass a bound. | Its timed federates are at the edge. | `Edges.AreWhereEachTag...` |
| A stopped shard at its quota granted no bytes, so its sender never drained. | A stopped shard is not stuck. | `Credit.AFullShard...`, which also passes without the mend |
| A handover after a freeze was `frozen`. | The last outage is named if it is enough. | `Overrun.AHandover...` |
| A handover's hold was counted from the turn after it began, 6 ms late. | From its start. | None |
| The grace after a freeze began only after 10 ms of frames had been read, and the overrun was `busy`. | It counts from the thaw. | None; two seeds |
| A copy that moved away freed its spec while the side thread still replayed with it. | The side thread frees it. | None; seeds crashed |
| A tag before the origin was announced, and the receiver refused the parcel. | It is not announced. | None; two seeds |
| A deposed leader told a durable subscriber that its messages were gone. | Only after a commit. | `DurableSubscriber....AreGone` |

Two were the simulator's. It handed a worker 22 MiB from a client in one turn, where a node stops after a millisecond; that kept one shard changing leader for 30 s.
And it took a sink's step for misdated when the clock leapt later in the same turn.

With most of those mends, 5 of the next 100,000 failed. Two of the five were a dangling pointer in the simulator.

## The last few in 100,000

Those five, and the failures of three more runs of fresh seeds, had these causes. Each test was seen to fail first.

| Cause | Seeds | Mend | Test |
|---|---|---|---|
| A leader kept a node's offer while another leader moved a second copy there. It then committed a roster with two copies on one node, which every other copy refused. | 42800157, 42819809 | An offer is checked again when it is used. | `Moves.AnOfferIsVoid...` |
| A leader could not read an entry that a new copy needed. It could not give its log up either, until that copy was filled. | 41530132 | It hands over. A pinned shard cannot. | `Decay.ThatKeepsALeader...` |
| Answers to questions that were already on their way used up all three passes over a lender's incidents in 1 ms, before the lender had written them. | 47605924, 42819756, 60852255 | One pass counts for each pause. | None |
| A tag 2 us behind one that took the last chance to time out had missed its own, and waited 42 ms for a backlog in its loop. | 41556138 | Such tags inherit the chance, until they would overrun. | `Overrun.ATagCloseBehind...` |
| Ticks that were held to be skipped ran after all, and late, when a message came. | 47604803, 47606263 | They are skipped then. | `Overrun.TicksThatWereLeft...` |
| A tick too fresh to be skipped was held with those. | 42901173, 47669348 | It is let through. | None |
| A federate waited for a sender that was held with such ticks. | 55654268 | That sender does not count as able to run. | None |
| A step set a maxwait, and the federate's limit stayed until the next review, 45 ms later. | 42827296 | A limit is ignored while there is a maxwait. | `Overrun.ALimitEnds...` |
| A message that came during a failed handover was put down to an old bound. | 42900258 | It is `capped`. | `Overrun.ABoundIsNotBlamed...` |
| While the shard's time slewed at half speed, its thread slept past a batch's flush. | 41675065, 47514212, 42919474 | It sleeps no longer than until that. | None |

The seeds are those of 0810a7d, or of builds near it. A mend can also make a seed take another course, so one that now passes proves less than a test does.

Three checks refused what the runtime is meant to do. Each now accepts that one case more.

| What was wrong | Seeds | Now |
|---|---|---|
| In a stop, a sender at its quota could not wait for a slow ring. | 41411522, 47610857, 55600046 | It earns time with the ring, while its log is at the quota. |
| A planned leader could try a handover only if it was told to leave, or its disk was full. | 42856269 | Also with 16 MiB unsynced. |
| A clock could leap only in the turn that wrote a sink's step. | 50856904, 60802692 | Also in the turns for which that batch may wait. |

Then seeds 70,000,000 to 70,099,999 were run once, on bbcb4a6. One failed, the first below.

### Not mended

| What happens | Seeds |
|---|---|
| A federate with a maxwait of 0 is flooded, on a host with one core. It makes 9,000 steps and 17,000 timeouts in 54 ms, and its `busy` hold is longer than the check allows for their price. | 70091180 |
| A sink is sent old tags, and its thread works on a catch-up. The hold is `busy` for 21 to 23 ms, where 20 are allowed. | 60851747, 65662337 |
| A client waits for over 30 s behind a quota and a slow ring. That check does not allow for it, as the stop's now does. | 47517130 |
| A node with an emptied disk that is also full cannot start, and the check takes that for a halt. | 42874399 |
| A hold of 45 ms looks like a failed handover, but the check sees no silence of that length. | 60959640 |
| One turn took 73 ms. Not diagnosed. | 65653203 |

Seen once before, and not since: under a bound, a federate waited for a cycle that ran at a quarter of the clock's speed; and a client's frames of 1 MiB kept a shard changing leader.

## Wrong guesses

- That the leader hears of a commit much later than it happens, in 40058178. The thread had been working for another shard, and the checker had left out the takeover.
- That the checker must allow for a federate that stays overdue after its tags are under 250 ms old. That hold was the credit's tag, so the allowance was taken out again.
- That the mend for a hold during a handover was wrong. As built, `(frozen ? freeze_ : cap_) = {std::min(ended, now), outage}` stored a time of 0. Through a named reference it stores the right one. The reason was not found; the compiler is suspected.
