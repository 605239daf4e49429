# What other systems' bug reports found here

tests/cases turns eight maxwait patterns and the faults that users of similar systems reported into tests. Each runs in
the simulator with time bounds, and those about processes also run on real nodes. Most passed at once. These did not.

## A late frame held up the ticks between frames

Lidar at 20 Hz, a camera at 10 Hz, W = 30 ms, and one frame 100 ms late. The tag of that frame timed out, as it should.
But so did the lidar-only tag after it (30.8 ms instead of under 3), because "nothing until my next tick" travels behind
the late frame. The plan knows the sender's timer, so each input now carries its rhythm.

The first attempt raised the input's `known` to the next tick at a timeout. The sequential model refuted it within a second:
`known` also bounds the outputs that a tardy handler can cause, so the federate promised a silence that the late frame then broke.
Now only the wait consults the rhythm. It does so once the input has timed out, so a healthy input pays no division.
Senders with several timers, or behind another federate, still time out at each held tag.

## A stop sat out the acknowledgement delay

A stop needs every message acknowledged, and links save acknowledgements up for 50 ms. With three copies a request loop
had not drained 6 ms after the stop tag. Links now acknowledge at once when the clock is past the stop, and it has.

## Two that were not faults of the runtime

- Memory seemed to grow with a backlog: 38 KB after a minute and 180 KB after ten. That was the bookkeeping for the simulator's
  8 KiB segments. With a real node's segment size it is 29 KB and 32 KB, beside 5.4 MB on disk.
- A federate that wrote an output for each action of its tardy handler passed in the simulator and was quarantined on real
  nodes, where five tardy messages came in one burst and their actions shared a tag. Each now gets [a microstep of its own](ordering.md#a-microstep-for-each-tardy-message).

## A full disk

A sole copy whose disk was full lost nothing, but stayed stuck after its receiver had taken the backlog. [The quota](quota.md) now falls as the disk fills.

## Real processes without wall-clock bounds

A loaded machine can make anything late. So the tests on real nodes force their order of events by starting a node only
after another has been seen to wait, and where a maxwait is finite they require each message to be either present or tardy exactly once.
