import os
import time

# A sink enters its spool folder when it is opened. The nodes have a relative --data, as the default is.
# In the control they have an absolute one.
from rig import LEDGER, Rig, main

os.environ.pop("MODULE", None)


def run(control):
    with Rig(
        LEDGER + '[[connect]]\nfrom = "ledger.sum"\nto = "spool.sum"\n[federate.spool]\ntype = "Spool"\n'
    ) as r:
        os.mkdir("spool")
        with open("f.toml", "a") as f:
            f.write(f'params.folder = "{r.dir}/spool"\n')
        if control:
            r.common = lambda i: [
                "f.toml",
                "--cluster",
                "cluster.toml",
                "--data",
                f"{r.dir}/disk{i}",
                "--name",
                f"n{i}",
            ]
        r.boot()
        saved = []
        for n in range(20):
            saved.append(r.publish(n * 10, 10, pad=5000, timeout="3s"))
            time.sleep(1)
        dead = [
            f"n{i}: {r.log(i).splitlines()[-1].split(' ', 2)[2]}"
            for i, p in r.procs.items()
            if p.poll() is not None
        ]
        return bool(dead) or sum(saved) < 200, f"{sum(saved)} of 200 charges saved; nodes that exited: {dead}"


main(run)
