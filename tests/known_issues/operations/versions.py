"""A ledger whose bill is 100 times the version of its code, plus its price. Hosts keep the files in ".",
and apply reads new/."""
import json
import os
import shutil

from rig import Broken, Cluster, write

FILE = """module = "books.py"
ingress.gate = {{}}
ingress.vehicle.tags = "client"
federate.ledger = {{ type = "Ledger", complete = true, params.price = {price}{ledger} }}
federate.rent = {{ type = "Rent", complete = true }}
federate.guard = {{ type = "Guard", count = {guards} }}
subscriber.bills.from = "ledger.charge"
[[connect]]
from = "gate.out"
to = "ledger.moves"
[[connect]]
from = "vehicle.out"
to = "ledger.moves"
"""
BOOKS = """import time
from dataclasses import dataclass
import tagwarden as tw

class Ledger(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0
    params: Params
    moves = tw.WideInput(int)
    charge = tw.Output(int)

    @tw.on(moves, writes=[charge])
    def book(self, move: int) -> None:
        assert move >= -{version}
        time.sleep(max(move, 0))
        self.charge.set(100 * {version} + self.params.price)

class Rent(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0
    params: Params
    tick = tw.Timer(period=100 * tw.ms)
    charge = tw.Output(int)

    @tw.on(tick, writes=[charge])
    def book(self) -> None:
        assert not {harmful}
        self.charge.set(100 * {version} + self.params.price)

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    out = tw.Output(int)

    @tw.on(tick, writes=[out])
    def decide(self) -> None:
        self.out.set({version})

class Printer(tw.Sink):
    @dataclass(frozen=True)
    class Params:
        price: int = 0
    params: Params
    job = tw.Input(int)

    @tw.on(job)
    def put(self, job: tw.Delivery[int]) -> None:
        with open("printed", "a") as file:
            file.write(str(100 * {version} + self.params.price) + "\\n")
"""


def files(version=1, price=5, guards=2, ledger="", more="", harmful=False, place="new"):
    os.makedirs(place, exist_ok=True)
    write(place + "/books.py", BOOKS.format(version=version, harmful=harmful))
    write(place + "/fed.toml", FILE.format(price=price, guards=guards, ledger=ledger) + more)
    return place + "/fed.toml"


class Port(Cluster):
    def __init__(self, names="abc", program=None, **first):
        files(place=".", **first)
        super().__init__(names, program=program)
        self.init()
        self.start()

    def apply(self, *options, expect="in force", **edits):
        done = self.tw("apply", files(**edits), "--json", *options, ok=None, timeout=120)
        said = json.loads(done.stdout) if done.stdout.strip() else {"result": done.stderr}
        if expect and said["result"] != expect:
            raise Broken(f"apply says {said}")
        return said

    def move(self, value=0):
        self.publish([value], "gate")

    def early_move(self, value=0, tag="1ms"):
        self.publish([{"port": "vehicle", "value": value, "tag": tag}])

    def park(self):
        self.publish([{"port": "vehicle", "sign": "parked"}])

    def bills(self):
        return [m["value"] for m in self.tail("ledger.charge", seconds=2)]

    def stuck(self):
        return sum(len(s.get("quarantined") or ()) for s in self.status()["shards"])

    def restore(self, backup, file, *more):
        self.kill()
        shutil.rmtree("data")
        self.tw("restore", backup, file, "--data", "data", *more)
        self.start()
