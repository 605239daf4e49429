# Messages that were dropped as stale left no trace

**Found by** a model testing the clients from outside.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `clients6-publish-exits-0-after-dropping-lines` | `publish` exited with 0, with 36 of 100 lines saved. | It never asked what was dropped. | Such a line gets a receipt with `"saved":false`, and the exit code is 2. |
| `clients6-stale-drops-shift-saved-earlier` | Going on from `saved_earlier` saved readings twice. | Later messages moved up into the dropped ones' places. | In a named session a dropped message leaves an empty item, as a skipped one does. |

To drop nothing in those two cases would have stamped old readings as new, for every driver too.

**Tests.** Two cases of `PublishersTest` in `python/tests/crossing_test.py`, which failed before.

**Elsewhere.** A skipped message lost its place at `apply --stop`. It now keeps it. That was read and not run.

**Cost.** Those empty items take some bytes each, so a very long outage now fills a named publisher's window.
