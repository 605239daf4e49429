"""A node is cut off, and its shards change leader."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1", trigger="--fault at=3s,node=1,cut=2s")
