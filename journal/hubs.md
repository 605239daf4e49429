# What grew with the cluster

[A hundred machines](separate-machines.md) showed four things that would not do on a thousand, where a node should hold at most 300 sockets. All figures here are counts from the simulator or from single runs on one busy box. Only the failed stop on 500 was seen on separate machines.

## Everybody called the decider

Each worker asks the deciding shard about stops, settings and names, and so held a connection to each of its copies.

| Option | Verdict |
|---|---|
| Only close idle connections | Every shard asks for settings every few seconds, and all ask at a start. |
| A tree of shards that answer from what they have heard | An answer about a stop is safe because it follows a commit that began after the question. A remembered one does not. |
| A tree of relays, with a direct call when no answer comes | A question about settings mostly gets no answer. And while the decider has no leader nobody gets one, so all would call at once. |
| A tree of relays that each confirm a frame | Chosen. A node goes round its relay only when that relay is silent. The two ends run the protocol as before. |

A node's relays follow from its number, so nothing is stored or agreed. The first 16 nodes call directly, which leaves small clusters as they were.

| | Before | After |
|---|---|---|
| Most peers of a node, 160 simulated nodes with no links | 159 | At most 28 |
| The same with 1,000 | 999 | 25 |
| Most sockets, the port at scale 0.01 on 64 processes | 155 | 129 |
| The same at scale 0.02 on 128 | Not run | 169 |

The gain on 64 is small. The decider's nodes are relays too, and 16 roots and 8 children with two workers each can take 96 sockets.
The decider's leader still answers each worker by itself, and remembers a way back to each.

## Everybody became a coordinator

Shards took turns at a planned stop that nobody attended, and a coordinator attends no shard until it has heard from the decider. So without a decider all joined in: 19 of 19 simulated nodes within 25 s. Now 3 do.
Leaving it to the decider alone was weighed. But its node may lack `--stop-at`, or be cut off from a shard that another node reaches. So the first four shards keep their turns, and the rest act only if the decider says that it has no stop.
Each shard in which a federate calls `request_stop()` still makes its node a coordinator.

## Links called all three copies

The lasting cost was not the calls themselves. Every copy of a sender with an heir kept a connection to the ledger, for a quick takeover that the ledger has no use for. Those are gone.
Where the planner spaces a link, each end now tries one copy, for 310 ms at first and then 200 ms each, and a receiver turns at once to whoever greets it. So if either leader is at home, the first call finds it.
A reply that names the leader would be quicker when both are away, but needs a new message and the same rotation for dead copies.

The new leader of a simulated shard with 12 senders had 38 peers, and now has 15. By that rule the ledger's 124 links take 248 sockets.

A shard with a moved copy told all eight possible holders of each linked shard, every second, which would be 2,000 sockets at the ledger. But a leader at its home can always be found. So a link that can wait now gets no such news, and any other only at its copies.
Two leaders that have both left all their homes need more, so a link that stays silent for a second gets the full search. Telling only the far leader was rejected, since its heir would learn of a move only during a takeover.

Connections that a search leaves behind close after 15 to 30 idle seconds. Both ends must agree, or one that keeps the connection would call again for ever. Those that a quick takeover may need stay, so that none waits for a handshake that it did not wait for before.

## Rehearsing a thousand

What needs no machines was tried alone, with the plan of scale 10 on 1,000 nodes. `kit` takes 16 CPU seconds. A node is ready in under 0.2 s with 28 to 48 MB, and `sum-up` takes under 2 CPU seconds and 0.5 GB, though with most of its neighbours absent.

| Found | Before | After |
|---|---|---|
| A node asked for five open files for each other node, and the decider's for eight more | 5,886 and 13,496 | 2,950 to 3,426 |
| The ticket's server let five calls wait. Of 1,000 at once, so many had no answer in 10 s | 726 | 0 |
| `merge` kept the tags of all three copies, and equal spans for each federate. With made-up summaries of 22 s, 66% informed | 5.2 GB | 3.0 GB, and the same report |
| That report's size | 3.6 MB | 6 kB beside it |
| A node that never starts keeps three shards from starting, so the stop never completes | No summary from any host | Nodes end at a time limit |

The server's figures are from the last of three tries. In the first two it was pinned to a core of a badly overloaded box, and the longer queue was worse. `merge` takes 70 CPU seconds on those summaries, most of them to blame 6,400 incidents.
Idle connections are now probed after 15 s and not 30, since some networks forget a path that soon. That was not measured.

New tests of the relays cover `apply`, a decider that has left all its homes, and relays that die in use. All passed at once. But a retired relay was probed once a second for ever, and now is not.

Sockets and packets below are counted from the plan, and not measured. They leave out a node's listeners and clients.

| Node | Sockets, with every leader at home | If every copy has led | The planner's packets a second |
|---|---|---|---|
| The median | 54 | 94 | 3,000 |
| The ledger's leader | 268 | 676 | 2,500 |
| Its two followers | 38 | 80, and 248 more to lead it | 1,700 |
| That of 3,372 accounts | 270 | 636 | 3,200 |
| The decider's three | 106 to 190 | 136 to 346 | 3,000 to 3,500 |
| The busiest zone's | 212 | 216 | 9,900 |

The hubs close what they no longer use, so they would reach their second figure only if all their senders changed leaders twice within half a minute. Three other nodes would keep over 300, since each stands by for large zones.
By the planner's estimate 32 nodes pass 6,000 packets. The largest zones have about 25 links each way, and [cutting them smaller](separate-machines.md#fewer-commits-were-not-enough) did not help on 100 machines. That is left.

## An operator's commands

These are single runs on one box with a load of 40 to 400, so the caller's CPU seconds, in brackets, say more than the rest. `apply` changed a tariff at a common tag. `stop` came 6 s after 41 nodes were restarted.

| Processes and shards | `status` | `apply` | `stop` |
|---|---|---|---|
| 128 and 128, before | 1.2 s (0.2) | 2.4 and 1.8 s (0.5) | 2.5 s (0.7) |
| 256 and 256, before | 2.9 and 1.5 s (0.4) | 19.5 and 4.1 s (0.8) | Called off after 24 s (5.5) |
| 256 and 512, after | 2.1 s (0.3) | 3.6 and 2.2 s (0.9) | 4.3 s (1.7) |

The cost is nearly all handshakes. At scale 10 `status` would make 1,000 of them in 32 rounds, `apply` 2,130 and `stop` 3,130, which is 1.2 to 3.8 CPU seconds. `apply` also reads the whole federation, which was not timed at that size.
`status` printed 58 lines, and 104 with 41 nodes down, since each of its lists ends at 20.

- **A slow stop made itself slower.** After 100 ms without an answer it called a shard's other copies, and after a second its spares. Against 1,000 mock shards that take 5 ms for each call, it made 12,546 calls and gave up after 84 s. A call now has 1 ms for each shard of the cluster before the next is made, and that stop completes in 10 s. Small clusters wait no longer than before.
- **`apply` made a new call at each stage.** With a common tag that is four or more for a shard, one of them within the half second that the first proposal allows. The connections now stay: the last row made 769 calls.
- **Each survey of `apply` waited its whole timeout for a silent node,** and new code takes many surveys. A shorter timeout would have dropped nodes that are only slow. It now waits 0.4 s for a node that says nothing at all, if a leader has gone on without it or it missed the last survey.

The 19.5 s was not traced, and what follows is from reading the code. `apply` waits on no timer of 15 s. Only links between workers close when idle, and the next frame opens one again at once.
The likeliest cause is the common tag. It is proposed 1, 2, 4 and then 8 s ahead, the shards get half of that to agree, and `apply` then sleeps until the tag. So three misses cost 10.5 s, and more when a round of new handshakes overruns its time, as was likely before the connections stayed.
A survey that waits its 10 s for one node, with two misses, would give the same sum. `apply` prints nothing of either, and a node that has only just fallen silent can still cost a survey its whole timeout.

## A coordinator's open files

On 1,000 nodes with one thread each, a node keeps 2,256 files for its own calls. These are the most connections that a stop had at once, to 1,000 mock shards with three copies.

| The shards | Connections |
|---|---|
| Answer, and change leaders at one request in 50 | 1,062 |
| Take calls, and answer no request | 5,816 and 5,761 |

A search has up to two calls to each copy. Since [searches are limited](#a-stop-on-500-slow-machines), the second case stays within the 2,256. Copies that answer without leading still keep a connection each.
A node's part of the plan does not give the number of shards, so it reckons one for each worker. Slow, pinned or Python federates on every node would make more, which was not measured.

## A stop on 500 slow machines

On 500 machines of one core, a planned stop of 557 shards did not complete in 85 s, twice, though `status` took 3 to 7 s. In one run the coordinator lost nearly every shard. In the other, three coordinators got no answer from their own nodes. The changes below were tried only on one box.

**Late answers led to more calls.** The 1 ms for each shard had only moved the point of collapse. These are single runs against 200 mock shards that take 40 ms for each call, one call after another. Each row adds to the last, and no step was measured alone.

| Change | The stop |
|---|---|
| None | Failed after 64 s and 1,431 calls |
| Only 16 links search in full, and the others try one copy at a time. A call keeps its place longer while others finish | Not done in 45 s |
| The others share 32 calls, and give each 8 s. A shard's first greeting counts as headway | Not done in 35 s |
| A late answer to a link that could not search holds off new searches for 3 s | Complete in 18 s, with under 600 calls |

We guessed that a bound would do. But 16 searches seem to be enough to keep every answer late, so there was always another to begin. Silence alone cannot tell a slow caller from a dead shard, and a late answer can.

**Unattended shards crowded the decider.** This is from reading the code, and was not measured. Each asked four times a second, and repeated the question to all three copies every 20 ms until the answer's commit ended. That is 2,200 to 28,000 questions a second, served at real-time priority on the nodes that must load the whole plan to answer their coordinator.
Now a node waits 1 ms for each unit of its number before it repeats a question, within 20 to 250 ms. At a planned stop, shard n also rests for n/64 s after an answer, so 557 shards begin about 270 questions a second.

Two options were left out. Attending shards before all have been called would keep other coordinators away, but the tally allows one request at a time and would have to adopt those under way. And a coordinator could ask other nodes for the directory, but without certificates one of them might belong to another federation.

## Summaries

These are one node's of four, for the free-running port at scale 0.04. The merged reports were the same to the byte.

| | 8 s, overloaded | 16 s, healthy |
|---|---|---|
| Before | 1,829 kB | 2,921 kB |
| Times as gaps, and needless messages dropped where all that is upstream is in the shard | 1,492 kB | |
| With the three changes below | 384 kB | 200 kB |

We guessed that the sensors' messages were the bulk, and the first step gained little. Measuring the parts of the first run showed the rest.

| Part | Before | After | Change |
|---|---|---|---|
| The guards' steps | 852 kB | 0.4 kB | A guard owes work only at its ticks, so its other steps are dropped. |
| The fusions' messages | 238 kB | 87 kB | Their lidars are in other shards, but a federate with no input is never blind. A tardy scan is taken to blind for the longest time possible. |
| Lags | 94 kB | 7 kB | Release times are whole grains, and lags are not. |

That is not yet a few kilobytes. Of the healthy run's 200 kB, 145 are the tags of messages that leave their shard. Each has 20 bits of jitter, and the sender cannot know which were tardy at the other end.
Dropping them exactly needs a second round between the hosts. Another 36 kB are releases, which `merge` needs one by one for `--from`, `--until` and `--fault`.
The aligned port's summaries have 7 to 60 kB for 22 s on 16 nodes, so a thousand fit one host, and nothing more was done.

Under the address sanitizer on a busy machine, the slow mocks once got 727 calls, where the test allows 600. So while any answers come late, a link now waits 8 s and not 3 before it calls another copy. Four such runs then made 352 to 354 calls. Four of the earlier code passed beside them too, so the failure was not repeated.

That did not cure it. In whole runs of the suite the same test then failed under both sanitizers, with over 1,000 calls and no complete stop. The cause was not found. It is a known issue, and the test runs from there with its limits unchanged.
