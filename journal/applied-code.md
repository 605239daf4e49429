# New code through `apply`

## The problem

New code took a copy to every host and a rolling restart. That paused pinned shards, could not pass a dead node, gave every member the code at once, and left the way back to the operator.

| Option | Verdict |
|---|---|
| Have `apply` copy the files and run the rolling restart | It keeps all four faults but the copying. |
| Let only `apply` change code | Code that keeps a cluster from starting could then not be mended, and an edit under `up` would do nothing. |
| Load the module beside the running one, and log that it replaces that | Taken. Nodes already ran two C++ versions side by side, and [Python](bug-start-reprices-backlog.md) had just learnt to. |

## How it works

The applied code rides in the [settings](live-settings.md) that every shard logs, and takes the place of a process's own code. So moves, refusals, the common tag and replay needed nothing new.
It names the modules that it replaces. A node with its old files therefore runs the applied code, and one that was given other files runs those, as before.

**A trial is a version with a time limit**, which each leader ends by itself. It leaves out whatever a `complete` federate can see, since three accounts with another tariff would be a wrong answer.

**A busy host is not the code's harm.** Under the thread sanitizer, the port's trials of half a second twice went back for `UNINFORMED`, and its driver was made to try four times. But that trouble is declared only after 5 s of lateness, so it had begun before the code came.
A trial now excuses lateness that is older than the code, or that the shard's last 10 s already showed. It outwaits a stall for 2 s in all, since one that passes while the new code runs is not that code's.
We turned down going back to see whether the trouble ends: a backlog outlasts the code that caused it, which would then be let in. The price is that code which is merely too slow passes on a host that is already late.

**Moves are spread out**, 250 µs in every 10 ms, except at a common tag.

**Fetching from a peer** had been [turned down](new-code.md), since one node's certificate would then run code on all. The operator now signs the bundle, with the federation's id, and a node checks that whoever passes it on. A node that leads the deciding shard could still choose among modules that were signed.

**A Python federate** normally gets its leader's own code at a takeover, and a copy whose code cannot load a state declines the lead. With bad applied code every copy would decline, and the shard would never hear of the way back. So it keeps the logged code at a takeover, and moves afterwards.

**Devices keep their code.** The fail-safe process and the watchdog hold them for the life of the node, and a module's fingerprint changes with every build. Reopening them at each `apply` would stop every crane for an edit to a tariff.

## What `restart` passed

Since devices still come by `restart`, its four known faults were mended in the judge that both commands share.

| Fault | Mend |
|---|---|
| A starved drive with no budget was no trouble. | It is overdue 2 s after its deadline. |
| Failing deliveries excused a broken `open`, and a past failure excused a broken fail-safe. | They still do with the same code, but not with other code. A device that is really unplugged then stops the first `restart`, and a second goes on. |
| A rollback stopped at a drive that was starving, but not yet overdue when it began. | Leaders report such drives, and they count as earlier trouble. |

## Tests

tests/apply deploys good and bad versions at random while nodes are killed, paused and cut off, all lose power, and `apply` dies at any request. Every statement must have one price for all accounts.
It failed at seed 2000. A shard that had held for a common tag missed that version, and heard only of the next one's trial, whose tag was another. It then moved its account at leisure. A hold now counts for whichever version ends it, since no other can have changed those federates.
At seed 3006 an account had got the earlier code back before its release. Its leader then took it for just released ever after, and gave it the next code ahead of the common tag.
Seeds 1000 to 1399, 2050 to 2449 and 3000 to 3399 then passed. So did those plus 10,000, of which every second passes its federates off as Python.

One run of the port with 90 vehicles on four nodes and a busy machine took new guards and then the old ones, in 3.7 and 3.5 s with `--trial=500ms`. All 194,652 decisions were on time and informed, with no fail-safe stop and an exact ledger.
