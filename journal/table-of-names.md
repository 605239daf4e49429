# One table of names

## The problem

A message carries an enumerator's number, and each end has its own name for it. The plan holds the names of the first code, but a `restart` may add more.
We compared new code with whatever a node could find: the versions that it happened to keep, a file of its own, and the answers of other nodes within 5 s. The ends of a connection were compared by guessing which leading word was a prefix.

[Each](bug-sink-misreads-grown-enum.md) [narrow](bug-edit-passes-for-inherited-enum.md) [fix](bug-enum-fixes-went-too-far.md) added an excuse or a guess, and eleven known issues were left. Their scripts, written by models that tested from outside, show three causes.

| Cause | How it showed |
|---|---|
| No single place knew every name, and silence passed for consent. | A drive obeyed STOP for GO after its node had missed a version or lost its disk. A stale module on a node that never ran it barred the right one. A client was never compared with names that came later. |
| Names were matched by guesses. | `TOO_LOW` passed for `low`. A flag's names of several bits were not compared, nor were two readers of one plain integer. |
| A port had to foresee each message that a Python dict cannot hold. | One key twice quarantined a reader whose dict came with new code, or whose enum made two keys equal. |

## Where the names live

The invariant is that no code leads, and no typed client opens a port, until its names are in the plan or committed in one table whose connected entries never conflict.

| Option | Verdict |
|---|---|
| Ask the other nodes, and wait longer or for a majority | A cold start with new code never ends, and a majority need not have had the version. |
| Compare as links connect | [Built and dropped](bug-sink-misreads-grown-enum.md#a-node-that-missed-a-version). It misses messages that a node already holds, and cannot tell which side is wrong. |
| New names only by `change` | Simple and sound, but every new enumerator would stop the federation. It works by `restart` today. |
| Send names in place of numbers | Not built. Every message would pay, and saved ones would still be numbers. |
| Claims in one shard's log | Taken. A committed claim is never withdrawn, so a node may cache it and any node's yes is final. |

The shard that decides stops keeps the list, since it already has the most copies and every node can reach it. The design had shard 0, which may be pinned.

The design also had that shard's leader judge each claim. But a node drops the whole plan after its start, as it is large, and judging needs the connections. So the claiming node judges against the list, and the leader appends only if the list has not grown since: a compare-and-swap.
That shard cannot wait for itself. Its copy is judged against its replayed log as it takes over, and its claim goes into its first batch, before which no sink is fed. So a cold start with new names works.

A node claims only for the types that it may lead, which is why a stale module elsewhere bars nobody. A plan's fingerprint now covers its names. Otherwise `init --replace` with an edited module would give a new disk a plan whose names nobody had compared.

## Clients

| Option | Verdict |
|---|---|
| Clients claim names too | A mistaken client would hold a number until the next `change`, and bar a `restart`. It needs limits by certificate. Not built. |
| Compare again at each reconnection | [Built and dropped](bug-ends-disagree-on-meanings.md#a-client-and-a-value-that-came-with-a-restart). A value can be saved before any node names it. |
| Refuse a client that names a number which the table lacks | Taken. All its names are then in the table, and can never change within the generation. A `change` ends every client, so the one check at opening is enough. |

It costs an order of deployment: nodes first, then clients. A node may not have heard of the latest claim, so a client that meets an unknown name asks the keeping shard's nodes before it gives up.

## When two ends agree

They agree on a number if they share a name for it. Further names come only from what the user wrote: Python's aliases, the enum's own name in front, and a `k` on every name.
A flag's name of several bits is keyed by its number, so a mask may still grow with the flag. The refusal prints the aliases that would settle it.

## Repeated keys

Letting one entry win loses the other, and a port cannot run `_missing_`. The reader now gets a `Mapping` that iterates over every entry, so a sum over its values is right. Looking up the repeated key raises, since neither value is right. Other messages are still plain dicts.

## What each part gains

| Part | It ends |
|---|---|
| The logged table | `missed-version-misleads-sink`, `new-disk-skips-enum-check`, `stale-peer-bars-right-code` |
| Refusing clients' unknown names | `client-unchecked-on-grown-enum` |
| Plain names | `shared-word-passes-for-prefix`, `python-flag-names-not-compared`, two readers of one integer, and the alias case of `same-values-refused` |
| The mapping | `python-unplanned-dict-quarantines`, `python-enum-keys-collide` |

Our guess of the size was wrong. We expected 280 new lines for about 520 deleted. The product gained 1,305 and lost 748, largely for clients, for carrying the table through a `change`, and for what format 3 had let run.

## What no runtime can end

| Limit | Why |
|---|---|
| Names from before format 3 | Those releases stored numbers alone, and no record of which code a sink ran. The first code after the upgrade is believed. |
| `ROUTE_CLEAR` is refused beside `PATH_CLEAR`, unless each is its enum's name | Any rule that passes it also passes `OPEN_DOOR` for `SHUT_DOOR`. A refusal is safe, and an alias ends it. |
| `faults &= ~Fault.HOT` clears unknown bits | `~Fault.HOT is Fault.WET` holds in Python, so `&` cannot tell clearing one from keeping the other. |

The rule for `k` stays, since without it the commonest C++ style would need aliases beside every Python enum. It let `kV kW` pass for `V W`, which is a wrong answer that can be refused. So it no longer applies to an enum with a name such as `kV`, `kWh` or `kPa`. That list errs toward a refusal, which prints the aliases. `kA` and `kB` are left off it, as they are far more often letters than units.

## Tests

tests/recovery/claims_test.cpp runs random versions, cuts, power losses and lost disks in the simulator, and checks that all code which ever led gave each number one name.
tests/code/ends_test.cpp has the known issues' cases on real nodes, and python/tests/facts_test.py and keys_test.py those in Python.

The random test first proved its own worth by counting the names that code had led with, against a bound of 80 out of 160. That is about the mean, since each end has a name half the time, and it failed with 78 while no number had two names.
It now counts the committed names, and also checks that they never conflict and include all that led.
