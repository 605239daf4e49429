"""Nodes pause while a ship is in, and their vehicles must follow the takeovers over the radio."""

import tempfile

from rig import expect_deadlines

# Eight nodes on one disk would miss deadlines of their own.
with tempfile.TemporaryDirectory(dir="/dev/shm") as data:
    expect_deadlines(f"--nodes 8 --scale 0.05 --field --vehicles 2 --seed 14508 --for 7s --data {data}/port",
                     trigger="--fault at=0s,node=all,sync=1ms " + " ".join(
                         f"--fault at={4107 + 330 * node}ms,node={node},pause=100ms" for node in range(8)))
