# Overload

All runs are single ones with logs in memory, on 12 cores of a virtual machine whose load average was 30 to 150. Only the large differences mean anything.

## What was wrong

`./dev port --gateways 16` with one node killed for a second never recovered: 2.7 to 5.5 GiB, a suspended stop, and a history that `--verify` could not follow. A trace of each shard's queues and of slow rounds showed four causes.

1. **Intake came first.** A round read all that had arrived, for 20 to 70 ms, and then ran federates for 1 ms. Queues reached 110 MB, and rounds longer than an election timeout cost the leaders their seats.
2. **A stopped shard went on taking readings**, 20 MB a second, and copied them into each snapshot. That toppled even the shards that had been well.
3. **The shard never went home.** Feeding its restarted planned leader had one spare turn in eight, about 3 MB/s by arithmetic, while the log grew by 30.
4. After the stop's time, each poll asked every federate for its next event: 14% of the workers' samples in `./dev bench a --size 20000 --threads 2`.

## Pushing back

| Option | Verdict |
|---|---|
| Refuse for the time being, as at the quota | Each refusal costs a handshake and a whole window sent again. Kept only for when 64 MiB are waiting. |
| Take the frame, and delay its "saved" | The client then sends its whole window at once, so the queues are as deep as before. |
| A longer slice after a long read | Rounds get longer still, and commits and heartbeats go by rounds. |
| Leave frames unopened whenever there is work | One slow federate would hold up every other behind the same link, and a dead input would force everything in. |
| Leave them unopened if they are ahead of a backlog that many federates share | Built. The first four were only weighed. |

My first test for "many" was half of all steps. A fusion and its guard are two steps with one queue, so a shard sat on the line and grew to 27 MB. It is now one step in 16.
The simulator's federations are too small to be swamped, so it was also built with a threshold of one federate, and passed 1,000 seeds.

| | Before | After |
|---|---|---|
| The port with gateways, 4 nodes, a kill | 2,736 MiB, worst lag 26 s, suspended, 4 shards unverified | 1,299 MiB, 4.4 s, stopped and verified |
| The same on 8 nodes | Suspended | 2,940 MiB, 11 s, stopped and verified |
| At scale 0.7 on 4 nodes | | 696 MiB, 0.7 s, and no timeout from 4.6 s after the restart |
| `a`, offered 6 million a second on two threads | 1,863 MiB, worst lag 10.5 s | 755 MiB, 6.1 s |

A swamped relay still got through only about 40% of what its healthy twin did for the same CPU time. Its profile had the reads of queued copies, and a hash map of each federate's last overrun.
With prefetching in a swamped shard only, and a vector for the map, it did about 80%, in a run of another size.

## What is still wrong

At scale 1 with gateways a worker was 80% busy in calm on that machine, so a swamped shard runs at about the speed of the clock, and neither run had caught up when it ended.

A five-minute run of the plain port, started beside builds and eight other clusters on the same 20 cores, was starved from its second second and made no progress after 110 s. Its shards each had 1.5 GB of log to replay,
which took from 3 s to over 10 s in a later restart, and they kept changing leader. My reading is that any hiccup of 45 ms deposed the copy that was replaying. Each change of term threw the replay away. A copy now keeps it for as long as its log agrees,
and every copy replays while a leader has yet to write its first entry. A simulated shard whose terms are shorter than its replay never served before, and now does. The starved run was not repeated.
Memory was 4.1 GiB, as the sum of the nodes' peaks.
