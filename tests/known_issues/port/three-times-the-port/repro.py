"""Three times the port on four nodes, which is on time in some runs only."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1", trigger="--scale 3")
