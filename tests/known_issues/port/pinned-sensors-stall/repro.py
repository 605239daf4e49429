"""One node of eight stalls for 80 ms. --control: nothing is pinned, so an heir takes its shard over."""

from rig import expect_deadlines

expect_deadlines("--nodes 8 --scale 0.25 --fault at=4s,node=3,pause=80ms", trigger="--pinned",
                 own_disks=True)
