# A sink misread an enumerator that came after the plan

Closes `grown-enum-misread-by-sink`. Found by a model testing the [fix for units and enums](bug-units-and-enums-change-unseen.md) from outside.

**How it showed.** One `restart` added `refund` to an enum, and the next put `fee` before it. The sender kept its code, as it should, but the sink took the new code and booked three refunds as fees.

**Cause.** A sink or a driver takes new code at once, and was compared only with the plan, which never hears of an enumerator that a `restart` adds.

**Fix.** At a module's first start, a sink or driver that has facts beyond the plan's is also compared with every version of it in `code/`. A node does not start if they disagree.
`change` adds the same facts to the plan's, so it sees the difference and is the way out. A kept version that contradicts the plan is from before a change, and is left out.

| Option | Verdict |
|---|---|
| Store the facts, in the log or in a file of the folder | The whole answer, since it would outlive kept code. It changes the stored format. |
| Hand them down at a restart | It misses a start by hand. |
| Compare only with the version that ran last | An enum may lose a value and then give its number to another, while messages with it still wait. |

**Test.** `GrownSink` in tests/code/facts_test.cpp, in both languages. It failed without the check at the start.

**Cost.** Such a start, and each `change`, loads the kept versions in the language of its sinks and drivers, which runs their static constructors or imports.

**Left.** A node knows only the versions that it still keeps, so one with a replaced disk, or one that never ran the middle version, starts. The others refuse.
A federate is still compared only with the plan and with the code that it moves from, so a value may be lost in one version and come back under another name in the next.

## One that only its sender had

Closes `enum-grown-in-sender-alone-misread`. Found by a model testing the fix above from outside.

**How it showed.** Only the sender's module gained `refund`. Then both modules put `fee` before it, the sender kept its code, and the sink booked refunds as fees.

**Cause.** A type was compared only with earlier versions of itself.

**Fix.** At a module's first start, what any port has gained since the plan is compared with every kept version at the other end of its connections, in both directions. A node does not start if they disagree.
`change` gives each input its senders' facts, so queued messages count as another type. It takes a gained value for an edit, since it would otherwise have nothing to change and be no way out.
Nothing stored has changed: facts in a file would outlive pruned code, but a replaced disk would lack them as well.

The tests showed another gap. For a kept module that is still in use, the code store gives the types of all present modules, so a sink's new code passed for one of its own earlier versions.

**Test.** `GrownSender` in tests/code/facts_test.cpp.

**Cost.** Such a start loads the plan and the kept versions. A `change` with nothing but a gained value now starts a generation.

**Left.** A node that runs no Python keeps no Python sender. `check`, `init` and `change` do not compare the enumerators at a connection's two ends with each other.

## Kept code that returned after a change

Closes `fixd-kept-sender-returns-after-change`. Found by a model testing the fix above from outside.

**How it showed.** A sender gained `refund` and was rolled back. A `change` gave the sink `fee` with that number. The sender's kept version was deployed again, and refunds were booked as fees.

**Cause.** Kept code was taken to have been compared at its first start, but the plan was newer than that.

**Fix.** At each start, all that a port has gained is compared with the plan of the other end. Kept code is not compared with other kept versions: those include refused code, which would bar a rollback.

**Test.** `GrownSender.ItsKeptCode*`. The one with a change failed without the fix.

**Cost.** Each start of code with gained facts loads the plan.

## Two kept versions that never met

Closes `ops-two-kept-versions-misread-enum`. Found by a model testing the operator's tools from outside.

**How it showed.** 2 was GO, a change made it STOP, and another dropped it. One restart brought the STOP code back, and the next the GO code. The sender refused that and went on sending STOP, which the sink obeyed as GO.

**Cause.** Kept code was compared only with the plan, because kept versions included code that a federate had refused. A federate whose new code contradicted a kept version was let through on the belief that it would refuse it.
It does not if it runs a version without that value, so gaining, losing and regaining a number misled a sink with no change at all.

**Fix.** No exceptions: whatever a port has beyond the plan is compared at each start with every kept version, of its type and of the other ends. Code that disagrees stops the start and is not kept, so it bars no rollback.
New code is checked for the types of all shards, since a node keeps the whole module. Only kept code under a plan with no facts is let through, so that an upgrade starts.

| Option | Verdict |
|---|---|
| Count only versions used since the change, by their folders' times | It would let the first rollback through, but a restore from a backup may garble the times. A change also carries over messages of earlier versions. |
| Mark refused code in the folder | It changes the stored format. |

**Tests.** `GrownSender.KeptVersionsThatAChangeHasSetApart...` and `ItCannotGiveAValueThatItHasLost...` failed without the fix. Three tests that expected the federate to refuse such code now expect the node to.

**Cost.** Such a federate's node now stays down until the files are put back, as a sink's did. In the find, the rollback to STOP takes a change too. Each start of code with gained facts loads the kept versions, and new code with an enum or a unit in a port loads the plan.

## An upgraded folder refused the next edit

Closes `fixe-upgrade-bars-next-python-edit`. Found by a model testing the fix from outside.

**How it showed.** An enumerator had been renamed under b8dfaeb, which kept both versions. After the upgrade no node started with an edited file, and `change` had nothing to change.

**Cause.** Under a plan with no facts only kept code was let through. Any other code had gained all its enumerators, and one of the kept versions contradicted them.

**Fix.** Under such a plan, a fact that some kept version of the type has is no gain. That covers `Params` and the ends of connections too, which are compared by their gains.
Taking only the last used version would be stricter, but a restore may garble the folders' times, and then no node would start.

**Test.** `GrownSink.VersionsThatAnEarlierReleaseKeptBarNoEdit` failed without the fix.

**Cost.** The earlier name could return in edited code, as it already could in kept code. See [below](#an-inherited-name-came-back).

## A node that missed a version

A model testing the fix from outside found both. A node is down while 2 becomes GO, and then starts with code in which 2 is STOP. Nothing in its folder contradicts that.

| Known issue | What follows |
|---|---|
| `missed-version-misleads-sink` | Its sink obeys GO as STOP. |
| `missed-version-bars-running-code` | It keeps that version, and so refuses the GO code. `change` compares with the last code, and finds no edit. |

For federates the second came with the comparison of every kept version. That stays, since it stops wrong commands, while this keeps one node down until a folder is deleted.
Excusing federates alone would keep code that they refuse, which would then bar a rollback at the other end. Both need a node to learn which versions ran elsewhere.

**Fix.** Each node notes the facts of the code that it starts with, in the file `facts`. Before it starts with a fact that neither the plan nor its own folder has, it asks all other nodes for theirs, and compares them like kept versions. So wrong code is neither run nor kept.
`change` takes any value that the stored plan lacks for an edit, also if the last code had it. It is therefore always a way out, which closes `missed-version-bars-running-code`.

| Option | Verdict |
|---|---|
| Answer from the present code | It misses a value that was rolled back while its messages wait. |
| Answer from kept code | A running node would load modules, and die with one that crashes. |
| Ask about all that the plan lacks | One node with a wrong version would bar the others' next start. |
| Wait until a majority has answered | The first node of a cold start with new code would never start, since it does not listen yet. Nor need a majority of nodes have had that module. |
| Compare as links connect | It needs no answer at the start, but both nodes then run and keep their code, and one must yield. It was built and dropped: see below. |

**Tests.** `MissedVersion` and `Ends.AChangeBringsThePlan...` in tests/code/ends_test.cpp. Those that expect a refusal or an edit failed without the fix.

**Cost.** Format 3: the file `facts`. Protocol 3: `GetFacts`. A silent node puts such a start off by 5 s. After a restart that added a value, a `change` with unchanged files starts a generation.

**Left.** `missed-version-misleads-sink`, if no node that ran the version answers.

**A failed attempt.** A peer's `Hello` carried its noted facts, and the listener refused a link if a type's facts contradicted its own. It ran on three nodes.

| Case | Result |
|---|---|
| The known issue's script | The drive obeyed nothing. Its node stayed up, with its links refused. |
| The same, but the guard and the drive have an enum each | No link was refused, and the drive obeyed STOP for GO. Neither type contradicts itself. |

The second case needs the whole plan at each handshake, which a node drops after its start. By the code, no check of links can cover messages that a node holds already.
Nor can either node tell which of them is wrong, so the one with the right code may be cut off, with its copies, until a `change`. That new way to lose a majority was not worth half a fix.

## An inherited name came back

Closes `rollback-sink-misreads-params`, and narrows `inherited-renaming-misleads-sink`.

**Cause.** Under a plan with no facts, all that a kept version had was let through. A federate is still compared with the code that its log names, but a sink had nothing to go by.

**Fix.** Under such a plan, a sink or a driver must agree with the noted facts, in which the first version counts. `change` takes those for its earlier facts, so it lists the difference.
Federates are left out: a node may have noted code that they refused.

**Test.** `GrownSink.AVersionThatAnEarlierReleaseKeptReturnsOnlyByAChange` failed without the fix.

**Left.** The first start after the upgrade is believed. The earlier release left no record of a sink's code but the folders' times, which a restore garbles and a federate's replay touches. If that start has the wrong code, the right one takes a `change`.
