"""A vehicle spools a move while the nodes are stopped for a change that renames its port. It then tries the
old name and the new one. --control: the change only adds a seat."""
import subprocess

from rig import CONTROL, FEDERATION, TW, main


def test(rig):
    rig.create(FEDERATION, nodes=1)
    rig.start_all()
    assert rig.spool("a", "--then", "parked").returncode == 0
    assert rig.run("stop").returncode == 0
    rig.nodes[0].wait(30)
    assert '"spooled"' in rig.spool("b", timeout="200ms").stdout
    renamed = FEDERATION.replace('"moves', '"lifts')
    renamed = renamed.replace("ingress.moves = {", 'ingress.lifts = {')
    with open("federation.toml", "w") as file:
        file.write(FEDERATION.replace("count = 3", "count = 4") if CONTROL else renamed)
    subprocess.run([TW, "change", "federation.toml", "--cluster", "cluster.toml", "--data", "data",
                    *([] if CONTROL else ["--shift-slots", "office"])], check=True)
    rig.start_all()
    said = [
        rig.run("publish", port, "--spool", "moves.spool", "--pool", "tally", "--holder", "AGV-101",
                "--then", "parked", "--timeout", "5s").stderr
        for port in ("moves", "lifts")
    ]
    saved = rig.saved("moves.out" if CONTROL else "lifts.out")
    return not any("'b'" in repr(value) for _, _, value in saved), f"saved {saved}; publish said {said}"


main(test)
