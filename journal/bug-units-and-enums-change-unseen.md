# A saved message is read in another unit of time, or as another enum

**Open.** Found by a model testing the operator's tools from outside (`tools-change-misreads-units-and-enums`). A queued stay of 60,000 ms was billed as 60,000 s after the field's type changed, and `change` saw no difference.

**Cause.** A schema describes an enum, and any duration but `tw::Duration`, as its bare integer. So `same_shape` and `same_interface` see nothing, at a change or at a plain start.

## The design, not built

A module now gives its ports' enum names and units (`module::meanings_of`), but no plan stores them.

| Option | Verdict |
|---|---|
| Put them in the schema | Changes the modules' interface and every stored plan's types, and kept code must still load. |
| Ask the kept code | Stores nothing, but a replaced disk has none, and a start would have to load the earlier module. |
| Store them beside each shard's types, outside the fingerprint | The one to build. A port whose meanings differ is then a changed type, so a start refuses it and `change` lists its messages as lost. An earlier plan has none, and passes. Actions and params need them too. |

An enum that keeps its name and gains a value at the front would still pass, unless the enumerators' names are taken as well.
