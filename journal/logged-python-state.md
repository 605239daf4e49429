# A Python federate's state is logged with its steps

**The problem.** A recovery loaded the last snapshot and made the later steps again. A step that sends no message leaves nothing to compare, so its code must be exactly the same.
For C++ that is one file and its libraries. For Python it is whatever the process can reach: `sys.modules`, files run by path, folder listings, extensions and their libraries.
[A private importer](bug-python-runs-other-code.md) of 1,097 lines tried to pin that down, and each case that it learned opened another. Fourteen scripts still failed. In eight, 50 units that had been booked at 1 cent came to 50,000 or to 0 after a crash and an edit. In most of the others the federate or its shard stood still.

| Option | Verdict |
|---|---|
| Teach the importer the fourteen cases | An extension cannot be loaded twice, and nothing sees a file that is read as data. |
| A coarser fingerprint, such as the whole folder | It misses files, or a stray file blocks a failover. Both were among the scripts. |
| Log a digest of the state | It needs the same encoding, and can only refuse. |
| Treat steps that sent nothing as not yet made | That is the billing at the new price. |
| Log the state with the steps | Taken. A recovery calls no reaction, so the code no longer matters. |
| The same for C++ | No. In a prototype it kept a tenth of the port on time, and added 32% to the log. |

## How it works

Before a batch is sealed, each Python federate that stepped in it adds a `Saved`: the bytes of its state that changed, a checksum, and the actions that it scheduled. A recovery does each step's bookkeeping, applies the changes, and loads the state once.
A C++ federate logs one whole `Saved` as it moves to new code, so a disk that is replaced after that needs no earlier code.

| Difficulty | Answer |
|---|---|
| A state takes as long to encode after one step as after thousands. Sealing as usual took a prototype with 10 MB to 5,600 messages a second. | After a save the shard works for three times as long. That gave the prototype 108,000. |
| A handler that raises has spoilt the state that the batch's earlier steps left. The prototype billed 30 of 50. | The leader keeps the open batch's turns. It loads the last logged state, repeats the good ones, and compares their effects. |
| A save fails, a repeat differs, or a crash has made memory suspect. | The open batch is dropped with its answers and frontiers. Only its quarantines are committed, and the leader is rebuilt from the log. |
| Several states grow in one batch beyond what an entry holds. | That batch is dropped too, and for 10 s the next leader saves after each step. |
| New code cannot load a state, and there is no earlier code to keep. | A follower tries its code soon after it starts, so a rolling restart stops at the first node. Such a copy declines the lead. |
| A handler's import sets `decimal`'s rounding. Only the first member of a bank got that, and a recovery no longer repeats the import. | Each federate gets the effect once, and its saved state lists such files. |

Imports are Python's own again. What is left reads a module's own files once, so that new files can be put in place before a restart, and refuses a name by which two modules mean different files.
`replay` still makes every step again, with each kept version in a process of its own.

Recovery used to pick a release's code by searching a quarantine's reason for words such as "it failed to start". A handler could raise those very words. The record now has an enum, and the words are read only in earlier formats.
What a call was doing when it crashed now travels in its verdict, and three thread-local maps went.

## Cost

`python/tests/rates.py --data /dev/shm states` books on a dict in one node, and counts the processor time of all its threads. These are single runs on a machine that was overloaded by other work.

| State | For each step in a flood, with 0.2.0 | Now | For a message that comes alone, with 0.2.0 | Now |
|---|---|---|---|---|
| 100 B | 2.19 µs | 2.17 µs | 0.80 ms | 0.85 ms |
| 10 KB | 1.96 µs | 2.85 µs | 0.73 ms | 1.04 ms |
| 1 MB | 2.36 µs | 3.40 µs | 0.76 ms | 8.0 ms |

So a flood costs up to 45% more, and a large state costs a lone message its whole encoding. There is no fallback for large states, since each would bring the wrong answers back. A C++ step gains only tests of one flag.

## What it leaves

- Only `replay` finds a handler that is not deterministic. It cannot pin down code any better than recovery could, so it may report a difference in a sound history.
- A failover during a rollout can bring the earlier code back for a while. Each step is still made once.
- Steps that an earlier release logged have no states. They need their own files once.
- A C++ node may still [crash once in earlier code](bug-stale-copy-replays-quarantined-code.md).

## Evidence

The fourteen cases of `python/tests/recovery_test.py` all fail with 0.2.0. `tests/recovery/logged_state_test.cpp` has the dropped batches, the refusals and thinning, in the simulator.
A quarter of the simulator's seeds pass two thirds of their federates off as Python.

That found one mistake, in seed 75. An action that is scheduled and consumed within one batch is in no `Saved`. If it opened a tag that still waited for replies at a failover, the new leader knew of no event there, and recorded no overrun for it.
