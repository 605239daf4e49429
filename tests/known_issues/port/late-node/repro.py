"""A node that is alive, and sends everything late."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.1", trigger="--fault at=3s,node=1,delay=15ms,for=3s")
