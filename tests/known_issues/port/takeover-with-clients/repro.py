"""A node is cut off, and its vehicles must follow the takeover."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1 --vehicles 2", trigger="--fault at=3s,node=1,cut=2s")
