# A release takes later code for a fix

**Found by** a model testing the operator's tools from outside. It is open: `release-runs-later-code-with-earlier-params`.

A ledger was behind an `apply` of code and a tariff, and another of code alone. Its first code threw once, for a passing cause. The release gave the whole backlog to the last code, so one move was billed by that code at the first tariff.

`mend_spans` does that on purpose: it assumes that code which has thrown would throw again, and takes any later code that came alone for its fix. `a_fix_from_before_the_quarantine_reaches_the_backlog` needs just that, from a log that looks the same.

No fix was built. Only another try tells the two cases apart. So a release should first run the failed tag with its own code, and give it to later code only if it fails there again. The log would have to say that a quarantine is such a repeat, so that every copy mends the spans alike.
