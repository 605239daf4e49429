# `up --verify` called a sound history a violation

**Found by** the project's own list of limits, and repeated from outside as `overtaken-called-violation`: a run is suspended while overtaken messages are still to come.

**Cause.** A link is checked by sums. While it lacked messages no sum could match, so everything since the first gap went unchecked, and `up` counts what it could not check as a violation. Not counting it would have hidden a changed message there.

**Fix.** The sender's side keeps two sums for each entry: of the channels that may be overtaken, and of the others. Where the history ends, the first is left out for the ranges that the receiver's log says it lacks. Those messages count as pending, and all others are compared.

**Cost.** 16 bytes more in the checker for each entry that it has yet to match.

**Left.** A link that is remaking what an earlier release lost under a lease still cannot be compared.

**Tests.** `VerifyOvertaken.*`. It replaces a case that expected the arrivals to go unchecked.
