# Two C++ types with one short name were wired together

Closes `leads-different-types-are-wired`. Found by a model following up leads from outside.

**How it showed.** `lidar::Verdict` and `drive::Verdict` each hold an enum of one byte, in opposite orders. `check` passed, the lidar said "blocked" 22 times, and the guard never braked.

**Cause.** A schema has the outermost type's short name and the shape. Namespaces, enums, inner structs' names and the units of durations are not in it.

**Fix.** A module exports a second function, which gives for each port the whole names of the structs and enums in its type, and the ratios of its durations. Wiring compares those between C++ ends, and between the inputs that one ingress port feeds.

| Option | Why not |
|---|---|
| Whole names in `Schema` | It is stored, and in the plan's fingerprint. Every existing federation would be refused at its next start. |
| A new field in `abi::PortInfo` | That is a new ABI, and the modules that format 2's folders have kept would no longer load. |
| `typeid` | It would forbid modules that are built without RTTI. |

**Test.** `PortTypes.ThatShareOnlyAShortNameAndAShapeAreNotConnected`, seen to fail first.

**Cost.** Loading a module constructs each type's prototype once more.

**Left.** A module must be rebuilt to be checked. A client's `port<T>` still compares only schemas. For `change`, see [bug-units-and-enums-change-unseen.md](bug-units-and-enums-change-unseen.md).
