"""Vehicles that are each a client, on a bad radio, take more of one host than it has."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.01 --unaligned --vehicles 4", "--scale 0.5 --radio --surge")
