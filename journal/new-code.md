# New code

## The problem

The manual allowed a new module at any restart, and the log did not say which code had made a step. Two things followed on real nodes.

- All nodes were killed under a [lease](leases.md), and started with a module that differed only in steps that were on no disk. Every replay matched, and a sink got one id twice: the sum at 1.23 s was 7,750 and then 7,874.
- In a rolling restart each node replayed the last second with its new module, found a difference, and quarantined correct code. `restart` printed "restarted 3 nodes".

## Options

These were weighed on paper. Only the last was built.

| | Against it |
|---|---|
| Refuse a start with other code unless the stop was clean | No fix could be shipped to a running federation, and a quarantine keeps a stop from being clean. |
| Hand over at a snapshot | It does nothing for a crash in the middle of a restart, or for a lease. |
| Let new code replay, and trust it if the bytes match | A lost step has no bytes to match. |
| Send the code through the log | A node's certificate would then run code on every other node. |
| **Each node keeps the code that it has started with, and the log names the code** | A replaced disk lacks it. Two versions share a process. |

## The choice

**The snapshot names the code**, and a `NewCode` record moves one federate. A record for the whole shard would not do: a quarantined federate keeps a snapshot of any age, and after a power cut federates pass the lease's end one by one.
Thinning already keeps a straggler's records, and moves can be spread out as snapshots are. The record has no state in it, since one batch could not hold that of a whole shard.

**`NewCode` is a decision**, so nothing after it leaves before it is committed. Whatever a power cut takes was therefore made by the code that the log ends with. No lease has to name code, or count who holds it.

**`Remake` is apart from the lease's bound.** The bound is about timeouts, and ends at once in a shard that has none. Its federates may still have lost steps to make when their senders come back.

**Agreement is for availability alone.** A leader moves its federates once the other copies report the same module, so that any of them can take over. A stale or lost report can make a copy lack code. It cannot make a wrong step, since a copy that takes over goes by the log.
A copy that lacks code is reluctant, as a drained one is. It may have the only log that can win, so it may be elected; it then feeds the others and hands over without running anything.

**Code is needed only for a step.** A federate whose code is missing is parked with the bytes of its snapshot. So after a clean stop the earlier code may be gone, or be built for another ABI.

**Code that cannot save or load its state is written off.** It could never hand that state to its own fix. For such a quarantine the fix replays the logged steps and is compared with them, as in 0.1.0. It still makes no step that may have been lost.

**An only copy takes no lease.** Kept code would have closed its hole too, but every crash of one process then rested on that code and on every sender. The [gain](one-copy.md) was given up.

## Replacing a disk

The [outside check](outside-check.md) wiped a node 2 s after a start with other code, when `status` said that all copies were current. The shard that was pinned there still needed the earlier code, and stood for good.

Fetching the code from a peer has the fault of sending it through the log. So `status` withholds its go-ahead instead. The move is not enough, since a replay starts at the last committed round, whose snapshots name the earlier code.
A leader therefore remembers the entry of each move, also from its own replay, until a committed round has a later snapshot of that federate. That holds for unpinned shards too, or three quick replacements could take every copy of the code.

It does not count a federate in quarantine, or a shard whose copies have different modules: either can last for days. In the second case a copy that lacks the running code says so, and is not current.
A disk that fails by itself in those seconds still needs the code copied by hand.

## Two versions in one process

The loader finds a library by its soname, and gives a process one definition of each inline variable that is visible, even under `RTLD_LOCAL`. `dlmopen` would separate them, but with a second allocator, and objects cross the module's boundary.
So a kept module is loaded from memory, with its own libraries renamed in place and its unique symbols made weak. The system's libraries are left out of the fingerprint, or a security update would leave every shard without its code.

A kept Python file gets its own `__import__`. Swapping `sys.modules` while it loads would miss an import inside a handler.

## Wrong guesses

- The first test for Python tried to lose steps under a lease. Shards in Python have none.
- Keeping the last eight versions was taken to be enough. Ten starts within a second, each with other code, came before the first snapshot, so the log needed them all. A version now also has to be a day behind the last one used.
- A clean stop, a crash and a quarantine looked like one case. The tests of quarantine had a fourth: the broken part of the old code is its `save`.
