# Legal use outgrew a log entry, and nodes aborted at every start

Closes the find `stress-large-step-aborts-nodes`, and `order-large-step-aborts-nodes` as far as the abort goes. Two models found them, testing from outside.

A batch becomes one entry, and the log stops the process above 256 MiB. Only single messages had a limit.

| How | Fix |
|---|---|
| One step wrote 2,400 slots of 128 KiB. Each next leader ran it again, and died too. | A step may write 128 MiB. Past that its federate is quarantined, with the size. |
| `Engine::run` made 32 steps before anybody looked at the batch. | It makes none while the batch has 16 MiB. |
| A sink's step copies its inputs, and 600 cameras sent it 500 kB each at one tag. | The sink is quarantined past 128 MiB, and the rest run on. |

**Tests.** `EntrySize.*` in tests/recovery.

**Cost.** A step of 128 to 256 MiB used to get through, with elections, and is now refused. A replay does not ask, so old logs still run.

**Open.** Such a sink keeps its messages, but no `release` gives them to it. It would have to take one tag in portions, and a takeover between two entries must then know how far it got, which is a new record.
Letting a batch span entries was turned down for the same reason: only whole entries are committed.
