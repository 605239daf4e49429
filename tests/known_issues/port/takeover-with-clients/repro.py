"""Nodes pause while a ship is in, and their vehicles must follow the takeovers over the radio."""

from rig import expect_deadlines

expect_deadlines("--nodes 8 --scale 0.05 --field --vehicles 2 --seed 14508 --for 7s",
                 trigger=" ".join(f"--fault at={4107 + 330 * node}ms,node={node},pause=100ms"
                                  for node in range(8)))
