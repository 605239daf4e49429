"""More work than one thread of each node can do, with cores to spare."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1", trigger="--scale 3")
