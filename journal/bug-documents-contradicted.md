# The documents contradicted each other

**Found by** a model that listed the promises of b8dfaeb, and by a second that read the manual, the examples and the public headers afresh.

## Cause

A fact was written on two pages, and a later change reached only one. The tests check links, options and code blocks, and cannot check a sentence.

## What holds

| The documents said | The code | Now said in |
|---|---|---|
| Sinks see only committed messages, or also leased ones | Only committed ones, since leases ended. Only an old log's lease can still be contradicted. | Concepts, formats |
| Subscribers get no duplicate, or may | None through failures of nodes. A program that restarts gets again what it had not acknowledged. | Clients, faults |
| Work goes on after a clock that was ahead, or waits | It waits if the log is under 5 s or over 27 hours ahead. | Faults, incidents |
| An old disk needs nothing, or must never be put back | Nothing, unless it is from before a change. The warning is about folders that have not started. | Faults, formats |
| Damage is never skipped, or may pass for a torn tail | The second, only with other copies, where it is one old disk. | Faults, formats |
| The incident log keeps lasting overruns, or does not | It keeps `Holding`, and a batch's header counts it. | Formats |
| Hints for placement may change at a start, or `together` is refused | An edit is refused if it would move a federate. Tried on real nodes with `cost`, `time_limit`, `apart` and `together`. | Running |
| A client's frame has 16 MiB, or 2 | 2 MiB under a client's certificate, and otherwise 16. | Security, running |
| Every connection is TLS | The page on loopback also speaks HTTP. | Security |
| "Healthy" is 99.99% on time, or 99% | They were two things. The port's is now its *target*. | Performance |
| Ending a watchdog fires nothing, or everything | C++'s destructor fires nothing. Python's `close` calls `stop_all`. | Clients, Python |
| `absent_after` makes an input absent | It times out, and a handler can tell the two apart. | The federation file |
| Exit codes are 0, 1 and 2 | `node` also has 3. | Commands, running |
| Whatever has a finite maxwait is in a realtime shard | Not in Python. | Budgets |
| A delay is as in Lingua Franca, and nothing coordinates | It keeps the microstep, and one shard decides stops. | Lingua Franca |
| The packet estimate is within 15% | That was with leases. It has risen, and was not compared again. | Many machines |

Two pages had different runs of the same four set-ups, one with no commit. The kinder table went; [it is kept here](bug-work-left-before-its-commit.md#cost).
The formatter had also run three declarations together in `driver.hpp`'s comment. Two options' help was behind the code: `--stopped-at` needs no `--resume-at`, and `history` also leaves `code` out by default.

## Where the promises fall short of the goals

Ending leases closed the contradictions after a power cut, and the [grace](bug-grace-without-end.md) is now three hops. The others were left as they stand, and no promise was weakened.

| Kind | Which |
|---|---|
| No system can do better | A frozen host keeps no deadline. Code that is not deterministic gives other bytes. Losing more disks than there are spare copies loses data. An effect outside the log can come twice. |
| A stricter meaning, or the user's own setting | Saved is on a majority. `absent_after`, the shift of an `auto` maxwait, and how long records are kept. |
| Bugs, in the README's known issues | Holds after a takeover, the wait after a second restart, missed deadlines, and timeouts that spread. |

## The figures

Most of the performance page was measured with leases. To delete it all would have left no evidence from separate machines, and to measure again needs those machines.
So each part that stays names its commit and says whether that had leases. Where a figure named no build, it has the commit that first recorded it.
The comparisons of old builds moved to [the baseline](baseline.md) and [leases](leases.md). The rest, with the table of missed targets, is in 472e883.

**Test.** None is new. `tests/install/manual_test.py` checks that the links still lead somewhere.

## Pages that left out a condition

A model that listed the manual's promises found these. In each the product does what the more exact page says, and the other page now says so too.

| Statement | Condition that it left out |
|---|---|
| A tag waits for its inputs or for t + W. | An `auto` maxwait is the planner's to choose, and is 0 for a silent seat. |
| A fix must give the same outputs for logged steps. | Only one that stands in. |
| Budgets take effect at once. | An heir's wait and other shards' cycles follow later. That costs time only. |
| After `called_off` the federation goes on. | The answer of a shard that is lost as it commits cannot be known. |
| Clients have no gap. | A plain subscriber beyond the logs gets an error, and `stale_after` drops on request. |
| An heir takes over within its slack. | It begins then, if it is ready. The ticks that this costs are a known issue. |
| The logs forget after a minute. | That is the default. |
| Every unpinned shard has been taken over. | It needs three copies. |
| Each saved message is handled, or is tardy. | Not one that falls due after its seat's sign-off, or before its spare begins. |
| An edit takes effect wholly or not at all. | Spares begin in a step of their own. |
| The bridge counts each message that it drops. | It may not see one for a member that does not exist, and may miscount a stale one. |
