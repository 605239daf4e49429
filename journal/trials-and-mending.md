# Trials and mending

## The problem

Until 0.4.0, `apply` put new code in force and took it back if it did harm. Going back was a second decision, so whatever missed it, or had run in between, needed a rule of its own.
And `release` guessed which code was meant as the fix for a quarantined federate's backlog. Each repair of those rules made another case. Six were known when this work began:

| Case | What came of it |
|---|---|
| A shard is down as a trial goes back. | It made up its outage with the withdrawn code. |
| A leader changes in a trial that has new params. | A backlog was billed 205 for 105. |
| A federate is released while a passing trouble lasts. | Later code passed for a fix, and billed 305 for 105. |
| One release mends a ledger and moves its tax to a later stage. | A move that met the bug paid no tax. |
| A release moves a charge into a sink's code. | An earlier move paid it twice. |
| A stop brings a fix and a price. | A late move hit the old bug, and could get the fix only with the new price. |

Now each step runs with the module and params that its shard's log gives for its tag. This page is about the commands that write those schedules.

## Trials

A trial is a span of tags whose end is logged with its start. So nobody has to hear that it failed. `apply` decides up to three versions: three members of each type, all outside billing, and the confirmation.
Billing gets only the last.

| Option | Why not |
|---|---|
| Renew a trial every few seconds, and include billing | Each renewal needs billing to agree to a tag, so one failover could send the whole fleet back. |
| Keep watching billing after the confirmation, and go back by itself | The tags in between are billed by code that was then disowned, which is the old problem. `apply` still watches billing for one `--trial`, but only to tell of a failure. |
| One timeline for the whole federation, with params in bundles | Old data would need a list for each federate as well, and every mend would need the shard that decides. |

**One module and one end for each federate was not enough.** That was the design. But a shard may skip versions. One that missed "B for ever" and heard "C until T" would fall back to A at T.
And a later edit of a maxwait would log the same binding again, over a mend. So an edition keeps up to three stretches for a federate, each with its version: the confirmed one, one that is given back, and a trial.
A stretch that is given back names no binding, since only the shard knows whether a mend came before the trial.

**No gap.** Each version is decided a lead time of 1 s before its tag, and the decision itself takes a few milliseconds. Spans that each began at their own proposal's tag would leave that much between them, and every guard would switch there and back.
So the second trial extends the first's span, and the confirmation begins at the trial's end if that is earlier than its own tag. Outside billing a late start is harmless.

**Slow timers.** A trial used to go on until its members had made a step, which an end that is never renewed cannot do. `apply` now asks for their next events first, and makes the span long enough for a tick up to 10 s away.
It may still watch for longer than the span lasts, since a member that is behind runs the span's tags whenever it gets to them.

**Lateness.** A missed budget takes 5 s to become a trouble, and a trial used to go on while over a quarter of some work was late. Now that fails the trial at its end. It is stricter on a busy host: a takeover once failed sound code as uninformed, so timeouts do not count if a leader has changed meanwhile.

**The cost.** Params outside billing used to take effect at once, and now do after a second. An `apply` of code with the default trial of 2 s has three lead times in it, and a third watch if billing has new code.

On the port, `--changes` makes its edits and ships code twice. Each version ran three times, in turn, on one 32-core host that other work shared, and more so during the runs of 0.4.0.

| Missed brakes in each run | 0.4.0 | With trials |
|---|---|---|
| The reference port, of 6.6 million | 90,561 to 286,269 | None in all three |
| A quarter of the field port, verified | 57,975 to 280,390 | None, 8,658 and 32,090 |

The field port's ledger was exact each time, with no violation. The load differed, so this shows that the starts [need not be spread](schedules.md#3000-guards-at-one-tag), and not how much was gained. The field port's misses were not traced.

## What billing is

The design had the `complete` federates, all that feed them, the later stages and their sinks. A model that tested it on paper found two holes, and showed both on 0.4.0.

- A table of rates with a timer that feeds only the invoice was outside billing. A withdrawn trial of it priced real invoices at 7 for 5. So billing has the feeders of every stage, as far as one that may time out.
- A driver has no schedule. A factor that moved from it to the ledger billed 100 for 10 until a restart. So a release that alters billing and something outside it that feeds it is refused, like one that alters a reader.

Refusing for everything downstream of billing was the first reading, and would have refused every release of the port: its poses feed both the tallies and the guards. Only what comes after a `complete` federate reads bills.

Since billing is never on trial, a state that its new code cannot load would be found only after the confirmation. `apply` therefore compares the states' fields with those of the running modules beforehand.

## Mending

`release` tries again with what the schedule says. `mend` replaces the stuck step's module, on the operator's word that the file corrects that release.

| Option | Why not |
|---|---|
| Rehearse later code, and take it if it gets through | A trouble that only the earlier code meets looks just like a bug that the later one has fixed. |
| An order that gives the backlog to the latest release, and must name the later stages | With two ledgers before one invoice, naming both stages billed 140 for 120, in two runs of two on 0.4.0. |
| Only remark on a module that is another release's | That was built first. A model that tested it mended with the earlier file, and 1,022 was billed where the two releases bill 1,001 and 2,022. The same mend given twice billed the next release's move at 5 for 7. The remark came after the bills had left. |

A correction is new code. So billing is refused a module that any node already keeps, unless the operator gives `--reuse`. Asking the federate's schedule would not do, since it drops the spans that are past.

One file corrects one release. So a pattern whose federates are stuck in different modules is refused, and the request names the module that it replaces. Otherwise a repeat after a lost reply could find the federate stuck in the next release, and overwrite that too.

The file is the truth for `apply`: a mended federate whose last span differs from it is altered, though the edition names the file's module already. The other choice had `apply` say that nothing differs while other code ran.
