# One unreadable copy at `apply --stop` billed saved moves twice

**Found by** a model that checked its record of clients' requests: `record6-damaged-copy-doubles-moves-at-apply-stop`.

**How it showed.** A publisher sent saved moves again, and another failed for good.

**Cause.** Clients were told the counts of the first of the furthest copies. One that could not be read is as far as the others, but lists no session.

**Fix.** A readable copy comes first, as it does for the change itself.

**Test.** Only the find's own script shows it so far.

**What is left.** The counts could still come from a log that the change sets aside, if that is the furthest.
