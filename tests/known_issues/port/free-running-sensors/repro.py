"""Sensors on their own clocks, at full size."""

from rig import expect_deadlines

expect_deadlines("--nodes 8", trigger="--free-running")
