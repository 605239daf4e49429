# An allowance for each reader

**The problem.** A guard acts only on logged input, a saved message stays until it is read, and a disk is finite. So one archiver that stayed away first blinded the guards of its shard, at the quota, and then stopped them, at the disk's limit (`absent-reader-stops-brakes`). [An earlier attempt](bug-backlog-stops-brakes.md) held back only the writers, and was undone. No scheme can keep both the messages and the brakes, so the file now chooses, with `when_full`.

## What was built

- `Debts` counts the bytes that the log keeps for each reader, by reading committed entries in spare time. It stays one review behind, so a reader that keeps up costs no read. The counts are in each checkpoint, and replace `Untaken` and its look-back of 64 MiB.
- `Cutter` logs a `Cut`, which moves the reader's place as an acknowledgement would. Trimming and thinning did not change. It reads what it drops, so the count and the tags are exact.
- A cut does not move what a subscriber has *acknowledged*. The gap lies between the two, so whoever resumes before its end is told, also after a failover or a change.
- `Held` says that the shard is paused, and a link's `Subscribe` says that its receiver is full.
- `verify` follows each durable subscriber's messages: each is acknowledged, counted by a `Cut`, or still before no checkpoint's place.

| Choice | Other options, and why not |
|---|---|
| Count a reader's own messages, and the headers that it pins | The log's size from its place on needs no counter. But it charges a quiet reader for a busy neighbour, and would drop sooner than the file says. |
| Read the log again, in spare time | Counting each batch as it is released puts a second scan on every commit's path. |
| At most 16 portions for each reader, of which one stops counting as soon as the reader enters it | Exact subtraction must read what was acknowledged before thinning erases it. This errs low by about an eighth, which is the safe side for a cut. |
| With no `allowance`, readers with gaps share half of the room | "All that is left" cuts only at the quota, and a trim comes a round later. Ingress would be refused meanwhile, which blinds the guards. |
| An unstated `when_full` means `"stop"`, with a warning where the subscriber's shard has deadlines and a gap is allowed | The design had an error. It would buy no safety, since `"stop"` drops nothing and is what such a file has always done. It would refuse files that follow the earlier manual in `up`, `apply` and `mend`, so also the urgent edit of a running port. About 30 files of our own tests and docs have both a subscriber and a deadline. |

The find's script, with `when_full = "gap"`, wrote 8 MB/s for 36 s on a disk of 160 MiB. The brake went on deciding with no lag, and the log stayed between 8 and 20 MiB for a quota of 16.
That quota is 2 s of its messages, and a cut is trimmed only after the next round of snapshots, which may be 2 s away. So a shard whose quota is that small still refuses ingress now and then.

## On three nodes

A lidar sent 4 MB/s to a guard and to an archive that never came, for 40 s, with a quota of 64 MiB. A client sent the guard 700 radar readings meanwhile. The guard's budget was 40 ms. The logs were in memory, and the four cases ran at once on eight cores of a busy host, three times.

| The archive | Decisions missed | Slowest | Radar readings taken | Log at the end |
|---|---|---|---|---|
| `"gap"`, 8 MiB | 0 of 4,474 | 18.9 ms | All | 34-39 MiB |
| The same, with a node killed for 3 s | 0 | 12.6 ms | All | 32-34 MiB |
| `"gap"`, no allowance | 0 | 18.3 ms | All | 44-47 MiB |
| `"stop"`, no allowance | 0 | 11.2 ms | 321, and then none | 137 MiB |

Each gap was in `status` and was told to the archive, and `verify` found no violation.

## What the simulator found

Seeds from 4,500,000 on are cramped, and give their readers small allowances of both kinds. Their applies add, remove and renumber subscribers. Nine of the first 201 failed.

In 4500014 a reader with a gap was owed a few bytes, and so was never cut. It pinned the headers of idle entries until they filled the quota, and the shard then refused its client for good. I had left those out of every count, as `Untaken` did for the sake of a shard that stands. A reader with a gap now pays for them.
The other eight were the checker's: it did not know that a spent allowance may pause a shard with deadlines. It now excuses what the log marks as `Held`, but only in a shard that has such a reader. That it pauses no sooner than the allowance says is checked only by `Allowance.OneThatAllowsNoGap...`.

## The two failover bugs

| Find | Cause | Fix |
|---|---|---|
| `failovers-fill-disk-for-good` | A new leader does not know its followers' room until its first commit. | It waits for that commit, but only if its log says that the shard was paused. [The earlier tries](bug-failovers-fill-disk-for-good.md) made every leader with a backlog wait, and so held tags in shards that had room. |
| `failovers-fill-disk-beside-away-sink` | It had not been traced. Each new session of a link forgot that the receiver was full, and sent one window of 2 MiB before the first acknowledgement said so again. | The subscription says so. |

## Live subscribers

A durable subscriber is only a place and an allowance, so `apply` adds and removes one with the shared settings. Each shard edits its list at the entry that logs them, and the log numbers subscribers by the list in force. A replay that begins before its checkpoint, for a straggler, passes over their records until then.
Numbers that are never reused would have spared that, but a subscriber of a bank has thousands, and each removed one would stay in every checkpoint.

A live removal needs `--drop-messages`. At first it did so only if `status` showed a backlog, but a test then lost the echo of a message that was saved before the `apply` began, probably since that echo was not yet committed.

A node's directory knows only the plan. It learns of added subscribers from its own shards, and a client that is told "unknown" asks the nodes of the deciding shard. A name keeps its outputs for a generation, so any node's answer is right.

## Skipping by default, which was undone

After an outage, the reference port made up every tick before its brakes were fresh. So "Have timers that feed only deadlines skip by default" (928ce16b) made a periodic timer skip if it feeds a sink with a deadline, and nothing that keeps a record. The design said "devices", but the port's drives have a `command_period` only when they are pinned, so the deadline is the sign.

A trial set `skip` by hand on the same timers, with every node of four killed for 3 s in a run of 14 s. The host was busy, and each was run once.

| | Missed of 3.6 million | p99.9 of the rest | Cores |
|---|---|---|---|
| Catching up | 2,399,223 | 4,400 ms | 5.36 |
| Skipping | 1,346,726 | 302 ms | 4.03 |

With the default built, on a host with a load over 200, once each:

| `outage4` | Missed | p99.9 of the rest |
|---|---|---|
| Every timer says `skip = false` | 2,292,238 | 3,900 ms |
| Only the lidars and radars say so | 1,521,356 | 60 ms |
| The default | 1,284,145 | 54 ms |

The port took the middle row. Its sensors are timers that stand for real ones, and by skipping they made a test's 500 readings 386. That would spare the port part of its load, after an outage and in an overload too.

Skipped ticks count as missed, and the 3 s alone are 900,000. `pose` also feeds billing, so it still catches up.
A timer that had caught up so far went on doing so, or an unchanged file would no longer have fitted its stored plan. I first kept that for each bank, and `apply` then refused any file in which only some of a bank's members feed a device.

**Why it was undone.** `cases.port_digests` failed: eight nodes on a busy host made 45 scans where one node made 50. A timer that may skip also skips at a slow start and in an overload, so the default took from such federations the promise of equal outputs on any number of nodes, with no word in their files. It also made adding a durable subscriber take a stop, where that flipped the default.
So the gain is there for whoever sets `skip`, as the field port does, and the reference port still catches up. A next try should skip only after a real outage, and only on a path that can already time out.

## Not built

| Part | Why, and what is known |
|---|---|
| Gaps on links | The receiver's position, its overtaken ranges, `verify`'s check of links and a change's hand-over would each need the cut. The one known issue of that kind, `waiting-ledger-stops-remote-guard`, has a `complete` reader, which may have no gap anyway. It needs a position for each channel of a link. |
| `large-waiter-keeps-shard-full` | It is about draining a shard's own federates, which no allowance covers. |
| Room that a node sets aside for stated allowances | The fixed 128 MiB stays. It covers uncommitted work and senders' windows, which exist with no allowance stated, so an allowance cannot replace it. I took the ninth of its disk that a bulk shard leaves to be enough, and [it is not](#a-bulk-backlog-takes-the-room). |
| The hours that an allowance lasts, in `check` | The plan has no sizes of messages. |

### A bulk backlog takes the room

One node had a disk of 400 MiB, a guard whose archive was away at 2 MB/s, and a bulk shard whose subscriber was away at 10 MB/s. Each case ran once for 60 s.

| The archive | Alone | Beside the bulk backlog |
|---|---|---|
| `"gap"`, 100 MiB | It kept 106 MiB, and no reading was refused. | It kept 16 MiB, and 5 readings were refused, from 28 s on. |
| `"stop"`, 200 MiB | No reading was refused. | Readings were refused from 28 s on, with about 57 MiB used. |

Both shards lower their quotas by the same 128 MiB, so the one that writes faster takes the room. That is `bulk-backlog-takes-allowance`.

| Weighed | Verdict |
|---|---|
| A smaller reserve for the quota of a shard with deadlines | By the formula, 64 MiB would give the second case about 110 MiB. It keeps no allowance, and spends room that is there for work in flight. |
| Bulk logs report less free space, by the unused allowances | A follower does not know allowances that `apply` has set. One that is larger than the disk would stop all billing at once. |
| Each copy holds its unused allowance in a file, as [a change does](stop-without-a-node.md#room) | It is the one to build, since leaders and other programs then see the true room with no new message. It needs the allowances on followers, a limit for small disks, and the simulator's own account of room. |

A client that misses a whole generation asks for a subscriber's outputs in that one, which knows only its plan. For one that was added live, it may then pass on again what it had not acknowledged, with the same ids. That was read, and not tried.
