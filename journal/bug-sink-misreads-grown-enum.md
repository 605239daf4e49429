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
