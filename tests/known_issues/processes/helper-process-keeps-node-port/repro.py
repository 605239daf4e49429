import os

# A sink starts a program in the background. Then the operator runs `tagwarden restart`.
# In the control that program first closes the descriptors that it inherited.
from rig import LEDGER, Rig, main, must, until


def run(control):
    with Rig(
        LEDGER
        + '[federate.horn]\ntype = "Horn"\nparams.command = "bash horn.sh &"\n[[connect]]\nfrom ='
        ' "ledger.sum"\nto = "horn.sum"\n'
    ) as r:
        open("horn.sh", "w").write(
            ('for n in {3..200}; do eval "exec $n>&-"; done\n' if control else "")
            + "touch sounded; exec sleep 60\n"
        )
        r.boot()
        assert r.publish(1, 1) == 1 and until(lambda: os.path.exists("sounded"), 10)
        held = sum('"sleep"' in line for line in must("ss", "-tuanp").splitlines())
        result = r.tw("restart", "--wait", "10s")
        dead = [
            f"n{i} exited with {p.poll()}: {r.log(i).splitlines()[-1]}"
            for i, p in r.procs.items()
            if p.poll() is not None
        ]
        assert dead or result.returncode == 0, result.stdout + result.stderr
        return (
            bool(dead),
            (
                f"the sink's program holds {held} of the node's sockets; restart exits with"
                f" {result.returncode}; {'; '.join(dead) or 'all nodes are up'}"
            ),
        )


main(run)
