"""Each hop of a brake decision waits for a sync of 10 ms."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1", trigger="--fault at=0s,node=all,sync=10ms")
