# A rerun of `publish --session --pool` signs a parked vehicle on

**Open.** A model found it by testing the clients from outside. tests/known_issues/edge/rerun-unparks-vehicle shows it.

**Cause.** `take_seat` is no item of a replay, but the sign-off is. So the rerun takes a new tenure, and passes over its sign-off as saved. A replay counts by port, so at another seat the same input differs.

**Options.** No fix has been tried. Refusing a seat to every session that has saved something would break the rerun after a crash, which gets its own seat back. A replay needs a way to ask for its earlier seat without beginning a tenure.
