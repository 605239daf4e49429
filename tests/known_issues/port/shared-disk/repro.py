"""Eight nodes sync to one disk, with pinned sensors."""

from rig import expect_deadlines

expect_deadlines("--nodes 8 --pinned --scale 0.02", trigger="--scale 1")
