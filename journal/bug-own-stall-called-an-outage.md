# `publish` exited with 2, though every line was saved

**Found by** a model testing the clients from outside: `publish-slow-reader-exits-2`. The reader of the receipts stalled for longer than `--timeout`. A script that retries on exit code 2, with no session, would have saved everything twice.

**Cause.** A call's timeout ran on the wall clock. Receipts are printed on the client's one thread, so a full pipe stopped all progress, and the nodes were blamed. A pause of the process did the same.

| Option | Verdict |
|---|---|
| Print on a thread of its own | It mends one tool, and needs a queue without bound. Any slow callback has the same bug. |
| Look once more after the timeout | The callback may be the first of many, and after a pause the answer is not yet read. |
| Wait in eight parts, and pass through the client's thread after each | Taken. A stall of any length then uses up one part. |

**Fix.** `Hub::within_timeout`, for a publisher's waits, a subscription's and the directory's.

**Cost.** A call that waits long posts an empty task up to eight times. An outage is reported later by the time that callbacks took.

**Left.** Just after such a stall `on_trouble` may say once that the leader gives no answer.

**Test.** `Library.TimeInTheClientsOwnCallbackIsNoOutage` failed without the fix. The find's script passes.
