# A durable subscriber of a quiet output stopped its shard, with no fault

Closes the finds `clients-quiet-durable-subscriber-fills-quota`, `record-quiet-subscriber-halts-shard` and `stress-quiet-durable-subscriber-stops-shard`.

## How it showed

Three models, testing from outside, each kept `tail --durable --follow` on an alarm that had been raised once. The log grew by about 70 kB/s, `status` listed tens of thousands of entries of backlog,
and at the quota the shard stood still for good: it could raise no alarm, so nothing could be acknowledged. The default 16 GiB would have lasted about three days.

## The cause

A subscriber's place moved only when it acknowledged, and every consumer that we ship or document does that only after a message. The place kept a header for each later entry, and at the quota it counted as a reader that had gone.

## The fix

A shard keeps two cursors for each durable subscriber: what it acknowledged, and its *place*. The leader reads on from each place to the next message (`DurablePlaces`), whether or not the subscriber is connected.
Trimming, thinning, the quota, `status` and `change` go by the place. A client that comes back with any cursor between the two is moved to the place. `Checkpoint` has the new field `acknowledged`.
The place is in no record of its own, since a later leader can find it again.

| Option | Verdict |
|---|---|
| Let clients acknowledge heartbeats | It needs every user's loop changed, and does nothing for a subscriber that is away. |
| Move the one cursor | A client that keeps its cursor in its own database would be told that its messages are gone. |
| Accept any cursor before the place | One that really asks for a message again, after it has gone, would get a gap in silence. |

Reading the same code showed another fault. A leader that was cut off took an acknowledgement that it could never commit, and then told the subscriber that the messages at its earlier cursor were gone.
The next leader still had them. That refusal now waits for a commit.

## Tests

`QuietSubscriber.*` in tests/recovery. `KeepsNothingInTheLog...`, `ComesBackWithACursor...` and `IsNotToldSo...` fail on the old code for these reasons. The other two hold what must not change.

## Cost

One field in format 3. While any durable subscriber is caught up, its leader scans each entry once more.
A subscriber that is away with one message waiting still keeps a header for each later entry.
