# Legal use outgrew a log entry, and nodes aborted at every start

Closes the finds `stress-large-step-aborts-nodes`, `stress-k29-stalled-pinned-leader-aborts` and `stress-checkpoints-feed-themselves`, and `order-large-step-aborts-nodes` as far as the abort goes. Two models found them, testing from outside.

A batch becomes one entry, and the log stops the process above 256 MiB. Only single messages had a limit.

| How | Fix |
|---|---|
| One step wrote 2,400 slots of 128 KiB. Each next leader ran it again, and died too. | A step may write 128 MiB. Past that its federate is quarantined, with the size. |
| `Engine::run` made 32 steps before anybody looked at the batch. | It makes none while the batch has 16 MiB. |
| A sink's step copies its inputs, and 600 cameras sent it 500 kB each at one tag. | The sink is quarantined past 128 MiB, and the rest run on. |
| A pinned leader's disk stalled under 20 busy links. Nothing could be sealed, and each link added up to 16 MiB. | A parcel is dropped, as if lost, while the batch has 64 MiB. Parking it was turned down: the anteroom opens its frames by force at 64 MiB. |
| A snapshot could follow a large step into the same batch. | It waits for the next. |

A checkpoint also counted as new work, and not as part of its round. Once sessions had made it 6 MiB, an idle shard logged 70 to 130 MiB/s for good. It now counts as part of the round.

**Tests.** `EntrySize.*` in tests/recovery; all three fail on the old code. The stalled disk has no test here, only its find. In the simulator 10, 14 and 75 links of 1 MB messages never filled the open batch
on the old code either, for a reason that was not found, and the attempt took over 1 GB.

**Cost.** A step of 128 to 256 MiB used to get through, with elections, and is now refused. A replay does not ask, so old logs still run.

**Open.** Sessions are limited in number but not in bytes, so about 8 million counts of ports still make a checkpoint too large (`guards-sessions-abort-node`).
A sink that is past the limit keeps its messages, but no `release` gives them to it. It would have to take one tag in portions, and a takeover between two entries must then know how far it got, which is a new record.
Letting a batch span entries was turned down for the same reason: only whole entries are committed.
