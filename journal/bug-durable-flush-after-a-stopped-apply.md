# A durable subscriber with unread messages could never flush after `apply --stop`

**Found by** a model testing the clients from outside: `edge-durable-flush-stuck-after-apply-stop`.

**How it showed.** Each `flush` waited out its timeout in a healthy federation.

**Cause.** The subscription crossed only once its user had read everything, and `flush` waited for a leader of the old generation. By the code, it was wrong with nothing unread too: a repeated `acknowledge` named the new lane's start, so `flush` succeeded and saved nothing.

| Option | Verdict |
|---|---|
| Discard what is unread, since it comes again | `next` could then give other messages than `peek` had shown. |
| Acknowledge each repeat that has been read, as far as one cursor can | Taken. |
| Acknowledge a tag for each output | It would end the case that is left, but changes `Acknowledge`, `SubscriberPosition` and `Checkpoint`. Not built. |

**Fix.** A durable subscriber crosses at once, keeps what is unread, and passes over the repeats. It remembers by tag what it has acknowledged, so that outlasts the change.

**Tests.** Two cases of `PlacesTest` in `python/tests/crossing_test.py`.

**Elsewhere.** `tail --durable` and the bridge use the same `flush`.

**Cost.** Such a `flush` takes in the whole backlog that the change carried, whatever the window.

**What is left.** A change lays the unacknowledged messages out output by output. So what a subscriber of a bank has read may lie behind what it has not. `flush` then says so at once, and works after more reading.
