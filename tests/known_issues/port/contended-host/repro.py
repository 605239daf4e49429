"""Every node loses half of its time for two seconds, as to other tenants of its host."""

from rig import expect_deadlines

expect_deadlines("--nodes 4 --scale 0.5 --free-running", trigger="--fault at=2s,node=all,starve=50%,for=2s",
                 own_disks=True)
