# Keeping a follower ready

A shard with under 100 ms of slack now has [an heir](heir.md). This is how the others get a follower ready.

## The problem

Decisions must resume within 100 ms of a leader's loss. An election takes about 64 ms of that after silence, and 16 ms after a closed connection. In the rest, the new leader must have every federate's state.

## Options

| | How | Commit |
|---|---|---|
| Replay as it goes | Every follower runs every committed step. Snapshots each second. | 2db1560 |
| Frequent snapshots | Followers only store the log. The winner replays from the last round, at most a few MiB back. | 470efcf with `stay_ready_for` set to zero |
| Replay on suspicion | The same, but a follower starts when its leader has missed two heartbeats or its connection breaks, so the replay overlaps the election. | 470efcf |

The port at scale 1 on 8 nodes, logs in memory, three seeds, run in turn on 16 cores. The machine's load average was 64-100 throughout, so the gaps are pessimistic and noisy.

| | Cores | Lag p50, ms | Longest gap after a kill, ms | After a 300 ms pause, ms | Bytes to copies, MB/s | MiB |
|---|---|---|---|---|---|---|
| Replay as it goes | 8.45-9.15 | 6.8-10.1 | 100, 90, 80 | 80, 80, 70 | 325-337 | 721-768 |
| Frequent snapshots | 7.05-7.65 | 4.6-6.1 | 60, 70, 30 | 60, 50, 90 | 340-362 | 662-675 |
| Replay on suspicion | 7.22-7.91 | 4.9-5.5 | 50, 30, 70 | 70, 100, 60 | 340-361 | 662-672 |

## The choice

Replay as it goes lost, and 470efcf removes it. The guess was that it would buy a shorter gap with its cores. It bought none: followers share a thread with a leader, so their replay slowed the live work, and the thread that
took over had less time to spare for catching up. It also runs users' code on three nodes at once.

The other two cannot be told apart here. Replay on suspicion stays, because the overlap can only matter more for a shard that is slower to replay than these, which take an eighth of the port each. That has not been measured.
On a quiet machine its gaps were 0-30 ms after a kill and 20-40 ms after a cut.

The planned leader always replays while it follows, since it is about to get the shard back.

The cost is snapshots: 30 of each copy's 196 MB/s at a round every 4 MiB. The interval is now 6 MiB, to spare the disk (one-disk.md). The gaps above were not measured again after that.
