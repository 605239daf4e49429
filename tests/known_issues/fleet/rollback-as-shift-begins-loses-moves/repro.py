"""The nodes go down just as a spool begins a shift, and come back with their folders put back. Does it send
what they lack? A slow disk on the vehicle widens the moment. --control: the shift begins after they are back.
"""
import os
import shutil
import subprocess
import time

from rig import CONTROL, FEDERATION, main


def stop(rig):
    assert rig.run("stop").returncode == 0
    for node in rig.nodes.values():
        node.wait(20)


def put_back(rig):
    stop(rig)
    shutil.rmtree("data")
    os.rename("copied", "data")
    rig.start_all()


def test(rig):
    rig.create(FEDERATION)
    rig.start_all()
    assert rig.spool(["a"], "--then", "parked").returncode == 0
    stop(rig)
    shutil.copytree("data", "copied", symlinks=True)
    rig.start_all()
    assert rig.spool(["b", "c"], "--then", "parked").returncode == 0
    if CONTROL:
        put_back(rig)
    slow_disk = (
        "strace -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=1s".split()
    )
    shift = rig.spawn(
        slow_disk
        + rig.command(
            *"publish moves --spool moves.spool --pool tally --holder AGV-101 --then parked --timeout 30s"
            .split()
        ),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    shift.stdout.readline(), time.sleep(2)
    print('{"box": "d"}', file=shift.stdin, flush=True)
    assert "spooled" in shift.stdout.readline()
    time.sleep(0.3)
    if not CONTROL:
        put_back(rig)
    said = shift.communicate(timeout=120)[1]
    later = rig.spool(["e"], "--then", "parked")
    total = rig.saved("office.total")[-1][2]
    billed = [box for _, _, line in rig.saved("office.line") for box in line if box[0] != "<"]
    return (
        total != 5 and later.returncode == 0,
        (
            f"5 moves were made and {total} are billed: {billed}; the last two runs exit "
            f"{shift.returncode} and {later.returncode}, and say {said + later.stderr!r}"
        ),
    )


main(test)
