# Two ends read one message differently

Closes `enum-ends-differ` and `client-units-unchecked`. Found by a model testing the connectors from outside.

**How it showed.** A Python guard mirrored a C++ enum with `enum.auto()`, which counts from 1, and read `blocked` as `SLOW`. A client whose field was in milliseconds had one minute billed as 60,000 s.

**Cause.** A schema has an enum or a duration as its bare integer. [Facts](bug-units-and-enums-change-unseen.md) say what that means, but were compared only when code changed, and never reached a client.

**Fix.** One function, `disagreement`, compares the facts of two ends.

| Who | Compares |
|---|---|
| `check`, `init`, `change` | The ends of each connection, and the inputs that one ingress port feeds |
| A start | The same, for what a port has gained since the plan |
| A typed client | Its own type with the plan's facts, which the directory now sends beside each schema |

The comparison of two versions goes by exact spelling, which is wrong between languages: a start had refused a C++ `NoEcho` beside Python's `NO_ECHO`. So ends ignore case, underscores, and words in front of a name, such as `k` or `PATH_`.
That would let `kNotReady` pass for `READY`, so a name is also refused if it is closer to one of another number.

| Option | Verdict |
|---|---|
| Ignore only a prefix that all of an enum's names have | It refuses a C enum that ends in `NUM_PATHS`. |
| Merge the facts of an ingress port's readers | Their spellings would mix, and a later version would seem to rename a value. A reader that knows more than the first has its own entry. |
| Refuse in the wiring at each start too | A federation of an earlier format would stop opening with unchanged code. |
| A further argument to `raw_ports` | It would break clients that are linked already, so it is an overload at the end of the class. |

**Tests.** `Ends` in tests/code/ends_test.cpp, and python/tests/facts_test.py. Each that expects a refusal failed without the fix, as did the one in which both ends gain a value. src/base/ends_test.cpp has the spellings.

**Cost.** Protocol 3: `Ports::facts`. Format 3 has the same layout, with more facts for some ingress ports. Ends that had different words for one value on purpose, or a C++ `count` where the other end has a further value, are refused.

**Left.** A client is compared with the plan, so not on a value that came with a `restart`, and not at all under a plan of format 1 or 2 until its first `change`.
`ok` passes for `NOT_OK` if neither end has the other name. Two readers of a federate's plain integer are not compared with each other.

## What a tester of this fix found

A model tried it on real nodes, also with folders of b8dfaeb.

| Find | State |
|---|---|
| `fixf-kept-params-bar-new-code`, a regression | Mended with the like fault in ports: what any kept version had is no gain. |
| `fixf-replaced-disk-never-starts`, a regression | Mended. Under a plan with no facts, a disk that keeps no version of a type cannot tell an edit from the code that the others run, and compares nothing. `Ends.ThatAnEarlierReleaseConnectedStartOnANewDisk` failed without that. It [now asks the other nodes](bug-edit-passes-for-inherited-enum.md) first. |
| `same-values-refused`, a regression | Kept: a refusal at `check` that names both words is better than a misread value. |
| `ok-passes-for-not-ok`, `client-unchecked-on-grown-enum`, `rollback-sink-misreads-params`, `change-drops-camel-case-queue` | See the sections below, and [an inherited name](bug-sink-misreads-grown-enum.md#an-inherited-name-came-back). |

## Words in front that were no prefix

Closes `ok-passes-for-not-ok`, and narrows `same-values-refused`.

**Cause.** Each pair of names was judged alone, so any words in front passed for a prefix, and only at one end.

**Fix.** A prefix belongs to an enum. Most of its names must have it, and all those whose numbers the other end knows. It ends before a word such as `not`. A digit starts a word. To allow a `k` at the other end [was undone](bug-enum-fixes-went-too-far.md).
A start compares only gained names, but takes the prefix from the whole enum.

| Option | Verdict |
|---|---|
| A list of negations alone | `ahead` would still pass for `FULL_AHEAD`. It only covers an enum whose names all start with one. |
| A prefix that most names have | `STOP FULL_AHEAD FULL_BACK` would pass for `stop ahead back`. |
| Any prefix at each end | `OPEN_DOOR OPEN_GATE` would pass for `SHUT_DOOR SHUT_GATE`. |
| The enum's own name as the prefix | Plans lack it, and an enum may be renamed. |
| Aliases | A compiler spells a number by its first name alone, so C++ cannot give them. Not tried for Python. |

**Tests.** `Ends.TakeWordsInFront...`, `MayHaveAPrefixBeside...` and `ReadAGainedName...` in src/base/ends_test.cpp.

**Cost.** An enum with a prefix on only some of the shared names is now refused.

**Left.** `shared-word-passes-for-prefix`: `low high` passes for `TOO_LOW TOO_HIGH`. No rule on names can tell that from `PATH_LOW PATH_HIGH`.

## A change held a reader to its sender's spelling

Closes `change-drops-camel-case-queue`. `change` gave an input its sender's facts, and then compared versions by exact spelling. It now does so only if the reader's new code has a `disagreement` with that sender.
`GrownSender.ToAChangeItsSinkMaySpell...` failed without that.

## A client and a value that came with a restart

Narrows `client-unchecked-on-grown-enum`. The directory adds the node's [noted facts](bug-sink-misreads-grown-enum.md#a-node-that-missed-a-version) to the plan's, for outputs and for the readers of an ingress port.
A plan with no facts gets none: nobody has compared the readers of its ports, so no typed client might fit them all. `Ends.AClientIsAlsoCompared...` failed without the fix.

**Left.** A client is compared once, as it opens a port, and by one node, which may lack that code.

**A failed attempt.** A publisher asked the directory again at each reconnection, before it reopened its session, and broke the session if they disagreed. The known issue's client was refused.
But so was one that sent only a value on which both agree, and which works today. Any `restart` could thus end a running publisher for good, with no warning from `check`.
By the code it also leaves the misreading: a value may be saved before any node has the version that names it, and in a rolling restart the node that answers need not be the one that reads. It was dropped.
The node would have to store what clients call each number, and refuse new code for it. That needs a new kind of log entry, and was not tried.

## A Python flag's zero and masks

**Found by** the model that tested the first fix, as a lead. A `Flag` lists only its members of one bit, so `check` passed ends that called 0 `UNKNOWN` and `CLEAR`.

**Fix.** The zero is a fact too. `test_the_ends_of_a_flag_agree_on_what_no_bit_means` failed without that. The cost is that such ends must use one name for it, as those of a plain enum must.

**What failed.** With every member as a fact, a node refused code that added a bit and widened `ANY` from 3 to 7. Nothing tells such a mask from a name for one state.
So members with several bits are still not compared (`python-flag-names-not-compared`), and `test_a_flag_may_gain_a_bit_that_its_mask_includes` guards that edit.

**A lead.** With a folder of b8dfaeb, `restart --allow-outage` twice had not returned after 60 s.
