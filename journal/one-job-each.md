# One job each for the leader and the copy

## The problem

Five changes were about to pass through two classes: one cycle in place of the pacers, a follower that replays all the time, copies that move, sessions that survive a takeover, and live settings.
Four fixes that were written side by side just before this all edited `leader.cpp`, and two of them `replica.cpp` as well.

- `LeaderParts` gave every part a writable engine, state, tables and gate. Only a search could tell who changed a table.
- `Replica` routed frames, checked permits, built the consensus, replayed, mended the log and wrote the status.
- The leader's sleep came from four conditions on three flags, and nothing said which of the eight combinations could occur.
- Nothing had taken a lease since format 3. Yet the planner granted them, and each wait for an input looked up a bound.

## The options

| Option | Verdict |
|---|---|
| Spread the member functions over more files | Short files, but each could still write everything. It is used only for the leader's status, which reads nearly every part. |
| An interface for each part | A virtual call at each step, and a dozen interfaces with one user each. Not built. |
| Take the classes of ea2f285 | They bring its scheduler, credit and leases, and lack the later fixes. Only the cut was taken. |
| **A shared view that is read-only, and writable references passed one by one** | The compiler checks it, and one constructor lists who may write what. |

## The cut

Lines are of the header and the source together.

| Class | Before | After | Left for it to take |
|---|---|---|---|
| `Leader` | 576 | 328, and 90 of status | |
| `Runner` | | 185 | The cycle, with `Sealer` |
| `Sealer` | | 81 | |
| `Requests` | | 87 | Live settings |
| `Replica` | 596 | 350 | |
| `Peers` | | 140 | Copies that move |
| `Takeover` | | 199 | The replaying follower |
| `Upkeep` | | 115 | |
| `ClientRouter` | | 76 | Sessions that survive a takeover |
| All of `shard` | 9,440 | 10,045 | |

So the split costs lines, mostly in headers and constructors. It is not meant to change the speed, and that was not measured.

Making the view read-only found one writer that its signature hid: a full status, from a `const` function, adds to the totals. The engine and the tables are still handed over whole to the parts that need several pieces of them.

The runner has four states: idle, runnable, overdue and blocked. Two of the old combinations, far behind with no work, arose only while ticks were held back for a lease. They went with that hold, and so did the 2 ms poll that served them.

## What is left of the leases

A folder that formats 1 or 2 left under a lease may lack up to a second of steps whose messages had left. They must come out the same again.

| Option | Verdict |
|---|---|
| Refuse such a log, and ask for a clean stop under the old release | Deletes the most, but a site that upgrades after a crash could not start. |
| Convert the folder once, outside the node | The lost steps need their senders to run, so the converter would be a node. |
| **Keep the bound, only in a leader whose log has one** | Any other leader tests one empty optional. |

Three things are needed, and stay: no timeout before the bound (`order/old_lease`), the same code for those steps (`lead/lease_bound`), and a receiver that drops what it is sent again (`link/repeats`).

| Deleted | Why it could go |
|---|---|
| The planner's leases and edges | An old folder has its own stored plan. The search for edges now only helps the simulator to choose its faults. |
| The edges of a format 1 plan | Binding more federates is always right. At worst they wait once for a pinned sender. |
| Holding ticks back for a bound reader | It limited a queue during one start, and no answer depended on it. The fence still bounds that queue. |
| A parcel's count of uncommitted entries | It was always zero. |

The first three took 471 lines out of `src/`, its unit tests included, and put in 138. The search for edges is 164 of those, and moved to `tests/`. The first guess was that the bound, the remake and the repeats could go as well, since no new log uses them. But each is what keeps an old log from contradicting itself.

## Checks

The simulator is deterministic, so it can show that a change alters nothing. For seeds 1 to 300 it printed the same 101 lines of totals before and after the split, and no seed failed.
The tests of old leases still pass, as does the stored folder that format 2 left under one. One test lost an assertion, that ticks queue less than 12 MiB for a bound reader.

One answer differs on purpose. The status of a copy that halted while it waited for its clock now gives the reason for the halt.
