"""n2 is dead, and n1 restarts. --control leaves n1 running."""

from rig import Rig, main, until


def run(control):
    with Rig(
        '[ingress.gate]\n[federate.adder]\ntype = "Adder"\n[[connect]]\nfrom = "gate.out"\nto = "adder.in"\n'
    ) as r:
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)
        assert r.publish("gate", 1, 1)[0] == 1
        r.kill(2)
        if not control:
            r.kill(1)
            r.start(1)
        saved, said = r.publish("gate", 2, 1, timeout="15s")
        return saved == 0, (
            "a message is saved"
            if saved
            else "two of three nodes are up, and nothing is saved: " + said.splitlines()[-1]
        )


main(run)
