# A publisher crossed `apply --stop` with a session and terms that it no longer had

**Found by** two models testing the clients from outside: `clients6-false-receipts-after-takeover-and-apply-stop`, `record6-ousted-publisher-confirmed-after-apply-stop` and `clients6-publisher-keeps-removed-stale-after`.

**How it showed.** A gateway that was out of touch while a standby took its session got receipts for messages that nobody had saved, and got the session back. A publisher went on dropping messages after `stale_after` was taken off its port.

**Cause.** A generation's end told a session's count and not its holder, and a change forgot the holder too. A route renewed only its place.

**Fix.** The end names the holder, and any other publisher fails before it takes a receipt. A change carries the holder and epoch to the session's home. A publisher that has saved anything then opens there as one that resumes, so the ordinary rules refuse it after a later takeover or closing. To ask each generation in between would have missed a closing, which leaves no trace.
A route takes the new `stale_after`, and if there is none, what waits is kept too. A port that changes who tags it fails the publisher.

**Tests.** `PublishersTest` in `python/tests/crossing_test.py`. Four cases failed before: a takeover before the change, one between two changes, a closing afterwards, and `stale_after`.

**Elsewhere.** The bridge's relay takes the same check of the holder. A `stale_after` that is added or shortened holds for what is published after the crossing. A publisher that is out of touch goes by the old one until it has crossed, since it cannot know.

**Cost.** In format 5 the file `end` has each session's holder.
