# `certify --renew` gave an expired guest a key for a year

Closes `ops-renew-revives-expired-client`. Found by a model testing the operator's tools from outside.

**Cause.** A renewal gave every holder the same term, whatever it had been given before.

**Fix.** A client or an operator whose term was shorter than both the nodes' and the renewal's keeps its end. After that it gets no key, and its record counts as replaced, so that it keeps no old authority trusted. The command names each one.

| Option | Verdict |
|---|---|
| Skip only the expired | A guest with an hour left would still get a year, and a site that had let all its keys lapse would have to type every grant again. |
| Give each its own term again | Each renewal would prolong a visit. |
| Take any term under a year for a guest's | A site that renews all keys every 90 days would lose its clients. |

**Test.** `Trust.ARenewalGivesAGuestNoMoreTime`, which failed without the fix.

**Cost.** A lasting client with a shorter term than the nodes needs `--renew --valid-for` that term, or to be certified again.

## Undone

Closes `fixe-renew-demotes-lasting-client`. Found by a model testing the fix from outside.

A certificate's term does not say whether its holder is a guest. One renewal for a longer term left a lasting client its old end, the next took the time left for its term, and a scheduled job would have let it expire with exit code 0.
The earlier behaviour broke no promise, so the fix and its test are gone. The manual says that a renewal covers expired holders, and that `--withdraw` ends a guest's access.
