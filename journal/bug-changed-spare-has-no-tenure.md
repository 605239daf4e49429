# A spare that a change put in use ticked early after the next change

**Found by** a model testing the fixes from outside, as `spare-begun-by-change-ticks-early`.

The change counted the spare's single tick from the stop, but did not record that beginning. A later change that edited or added a single tick counted from the origin, so a free trial ended at once.

Such a spare now gets a tenure, as one does that `apply` puts in use. `Laggards.ASpareThatAChangePutInUseCountsItsSingleTickFromThen` shows it. Like that one, it now passes over messages with tags from before it began.
