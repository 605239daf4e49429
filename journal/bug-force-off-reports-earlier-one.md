# `force-off` of a parked vehicle reports one from an earlier shift

**Fixed.** A model found it by testing the operator's tools from outside.

**How it showed.** A vehicle was forced off and readmitted, worked a shift in another seat, and parked. `force-off --holder` barred it, but printed the seat, tag and operator of the earlier force-off.

**Cause.** For an operator whose answer was lost, the shard lists a seat that the holder has been forced off already. It did so even after a readmission.

**Fix.** It lists such a seat only while the holder is barred, and has no later tenure in that pool. It costs nothing.

**Test.** `Fleet.AForceOffDoesNotReportOneThatAReadmissionHasEnded`.

**Limit.** A bar does not name its tenure. So if a readmitted holder is forced off twice more, and the pool shows no later tenure, the second of those lists the old one.
