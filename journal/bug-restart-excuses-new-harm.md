# One old fault made `restart` blind to new harm

Closes `restart-ignores-harm-beside-old-trouble`. Found by a model testing the operator's tools from outside.

**How it showed.** One device was unplugged. `restart` rolled out a module whose sink could not open, left every drive without commands, and exited with 0.

**Cause.** An earlier trouble excused all later ones of its kind, and nearly any excused every `overdue`, `budget_missed`, `no_room` and `window_cut`.

## Fix

A trouble is old only in the same shard, and at the same federate or copy. A leader names one overdue federate of a class, so failing or uncommanded sinks go by their number.
A new wait or missed budget is an effect only downstream of an old trouble that still stands and can hold others up. A lack of room may also be one in a shard that those read.
The directory's overview therefore gives each shard's senders. A node now names all its faulty devices, since a ninth in a shard was hidden behind the first eight.

| Option | Verdict |
|---|---|
| Excuse no new effect | The restart that brings the cure would stop as the old trouble spreads. |
| Follow each new wait with `why` | Exact, but a leader names only the longest wait of a class, which is the old one. |

**Tests.** Three in src/health/harm_test.cpp.

**Cost.** The overview has one more field, within the unreleased protocol 3. A restart stops if an old cause leaves more sinks without commands while it runs.

**Left.** Paths are known by shard, so a new wait for an input or a missed budget that shares a shard with an old trouble, or is downstream of it, is excused. A new cause that is a trouble itself is not.

## A failing sink excused too much, and too little

Closes `fixd-failing-drive-excuses-starved-one` and `fixd-unplugged-drive-stops-restart`. Found by a model testing the fix above from outside.

| How it showed | Cause | Fix |
|---|---|---|
| One drive failed, new code starved a second, and `restart` exited with 0. | Each obstacle's count was compared with the sum of all before, so one old fault paid twice. | Another obstacle's count is credited only as far as it has fallen. |
| A drive that failed its deliveries stopped the restart when its `open` failed. | A device fault excused a failing sink, but not the reverse. | Each sink that fails beforehand counts as a faulty device. |

**Tests.** `Harm.ASinkThatStillFails*` and `VerdictTest.ASinkThatFailedBefore*`, which failed without the fixes.
`OneDeviceThatIsNotServedExcusesNoSecond` had expected the first bug: it let a failing sink stand beside one without commands. There the new trouble now replaces the old.
A model that did not write the change checked it, and found the test as strict. The old input had two sinks behind where one had been, or else one trouble twice, which no verdict has. The first now expects harm, and the other expectations stay.

## A cured sink excused another, and a failing one its fail-safe

Closes `ops-restart-cured-sink-excuses-starved-one` and `ops-restart-passes-broken-fail-safe`. Found by a model testing the operator's tools from outside. Both came with the fixes above, and `restart` exited with 0 in both.

| How it showed | Cause | Fix |
|---|---|---|
| New code cured one drive and starved another. | A count that had fallen was taken for sinks that had met another obstacle. | A leader names each overdue sink that fails or has a `command_period`. Unless it merely waits, it must have been overdue or faulty before. |
| New code broke the fail-safe of a drive that failed its deliveries. | Counting that drive as a faulty device excused every fault of it. | A device fault says whether it is the fail-safe's, and only such a fault excuses one. |

**Tests.** `NewGuard.ADrive*`, which fail without the fixes.

**Cost.** `Overdue` and `DeviceFault` each have one more field, within the unreleased protocol 3. A status grows by the name of each such sink.

**Left.** New code that breaks the `open` of a sink that was failing is excused, since that cannot be told from an unplugged device. `restart-excuses-broken-open` shows it. To excuse no such fault is what had stopped the restart of an unplugged drive, above. That script's fault has since been [mended](applied-code.md#what-restart-passed).
