# Every key is renewed (--control: not), while billing is behind and needs earlier applied code.
# Then a disk is replaced, and the present file is applied again, as apply.md says.
import shutil
import time

from rig import CONTROL, Broken, Cluster, main, until
from versions import Port


class KeyedPort(Port):
    def init(self):
        self.tw("certify")
        Cluster.init(self)

    def is_safe(self):
        return self.tw("status", "--copies", ok=None).returncode == 0


def scenario():
    c = KeyedPort()
    present = {"version": 3}
    for version in (2, 3):
        c.apply("--trial=0s", version=version)
        time.sleep(1.5)
        c.move()
    for step in () if CONTROL else ("--renew", "--withdraw-replaced"):
        c.tw("certify", step)
        time.sleep(3)
    until("status --copies", c.is_safe)
    ticket = [word for word in open("a.log").read().split() if len(word) == 80 and word.isalnum()][-1]
    c.kill("a")
    shutil.rmtree("data/a")
    c.apply(**present)
    c.tw("init", "--data", "data", "--name", "a", "--replace", ticket)
    c.start("a", wait=False)
    for _ in range(3):
        time.sleep(4)
        c.apply(expect=None, **present)
        if c.nodes["a"].poll() is not None:
            c.start("a", wait=False)
    try:
        until("a's return", c.is_safe, 10)
    except Broken:
        return True, "a is not back: " + [line for line in open("a.log") if "code" in line][-1][:220].strip()
    return False, "a is back, with all the code"


main(scenario)
