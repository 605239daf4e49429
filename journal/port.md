# Making the port's ledger checkable

The ledger's right totals must follow from the seed and the gate events alone, through faults, stops and restarts, and be worked out by
code that shares nothing with the federates.

**Moves.** The obvious rule, a move wherever a hash of (seed, machine, tick) falls in 0.5% of its range, makes the checker hash 300,000 times for each second of
the run, which is too slow for Python on long runs. Instead a machine makes exactly one move in each window of 200 ticks, at a tick
that the window's hash picks. The pose tests each tick; the checker lists the windows, 1,500 a second. The rate is the same.

**Gaps.** Timers do not tick between a stop and the next start. The ledger could report the ticks that it saw, but then a runtime that wrongly
dropped ticks would be believed. The checker takes each run's start and stop from the launcher's report instead.

This has a hole, found by killing a single-copy node until after the stop. The run is suspended; the shards that reached the stop leave out the gap and the
dead one catches up through it, so the next statement had 468 moves where the checker expected 127. The check fails in that case and names the cause.

**Gate events.** Event n is a function of the seed and n, and every run publishes them again from the first under one session, so a duplicate or a loss in the middle changes a
balance. Their tags are the node's, so how many belong in a statement is only bounded, by when their receipts came.

**Motion.** Positions are whole-number parabolas of time, so a sensor has no state that a gap could disturb and no host rounds differently. The price is that braking
does not slow a machine; the wiring has no path from a drive back to a sensor anyway.

The first run of the checker against real federates agreed, as did runs at scale 0.05 with a node killed, wiped and cut off, with all nodes killed, and resumed after Ctrl-C and after SIGKILL of every process.

**The demo's scale.** It was first chosen from cores and memory alone. On 12 cores of a heavily shared machine that gave 0.69, at which 15% of decisions were on time, since three
copies share one disk; at 0.2 it was 98.7%, faults included. So it is capped at 0.2.
