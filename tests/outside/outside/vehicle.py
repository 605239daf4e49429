"""The vehicle of module/roamer.cpp, on the roamer for Python or C.

python3 -m outside.vehicle python|c ORIGIN_NS NAME RUN SEED ZONES PERIOD_MS DEADLINE_MS IDENTITY ADDRESS...

These roamers show only the commands from which they pick, so it cannot print each one that came.
"""

import fcntl
import json
import os
import random
import select
import sys
import time

import tagwarden as tw

from .bound_roamers import Binding, CRoamer, Order, PythonRoamer, Sample
from .record import Json
from .wiring import MS, SECOND


def checksum(data: bytes) -> int:
    total = 0
    for byte in data:
        total = (total * 31 + byte + 1) % 2**32
    return total


def described(order: Order) -> Json:
    return {key: value for key, value in vars(order).items() if key != "bytes"} | {
        "sum": checksum(order.bytes)}


def pool_of(zone: int) -> str:
    return f"near[{zone}]"


class Vehicle:
    def __init__(self, language: str, origin_ns: str, name: str, *words: str) -> None:
        self.origin, self.name = int(origin_ns), name
        self.run, seed, self.zones, period_ms, deadline_ms = map(int, words[:5])
        self.period, self.dice = period_ms * MS, random.Random(seed)
        self.here = self.dice.randrange(self.zones)
        self.laps, self.polled, self.tick, self.sent = 0, 0, -3600 * SECOND, [0, 0]
        self.compared: dict[int, Json] = {}  # By zone, since the last `obey`.
        self.heard: dict[int, Json] = {}  # By zone.
        self.roamer = {"python": PythonRoamer, "c": CRoamer}[language](Binding(
            name, self.period, deadline_ms * MS, words[5], [*words[6:]], self.is_stricter, self.obey,
            lambda: self.say("stop"), lambda text: self.say("trouble", text=text)))

    def now(self) -> int:
        return time.time_ns() - self.origin

    def say(self, what: str, **line: object) -> None:
        os.write(sys.stdout.fileno(),
                 (json.dumps(line | {"is": what, "at_ns": self.now(), "lap": self.laps}) + "\n").encode())

    def is_stricter(self, one: Order, other: Order) -> bool:
        self.compared |= {order.zone: described(order) for order in (one, other)}
        return self.compared[one.zone]["sum"] > self.compared[other.zone]["sum"]

    def obey(self, chosen: Order) -> None:
        orders, self.compared = self.compared | {chosen.zone: described(chosen)}, {}
        for zone, order in orders.items():
            if self.heard.get(zone) != order:
                self.say("command", pool=pool_of(zone), order=order, fresh=True, polled_ns=self.polled,
                         id=f"guard[{order['seat']}].brake@{order['time_ns']}+0", in_obey=True)
        self.heard |= orders
        self.say("obey", orders=[*orders.values()], counting=sorted(orders), polled_ns=self.polled,
                 chosen=orders[chosen.zone]["sum"])

    def counts(self, zone: int) -> bool:
        return self.roamer.counts(pool_of(zone))

    def stay_in(self, *zones: int, why: tw.Sign = tw.Sign.LEFT) -> None:
        self.say("stay", zones=zones, why=why.value)
        self.roamer.stay_in([*map(pool_of, zones)], why)

    def send(self, port: int, most_bytes: int, period: int) -> None:
        self.sent[port] += 1
        data = self.dice.randbytes(self.dice.randrange(most_bytes))
        self.say("sent", port=port, n=self.sent[port], time_ns=self.tick, sum=checksum(data),
                 counting=[*filter(self.counts, range(self.zones))], dropped=self.roamer.dropped())
        self.roamer.publish((port, Sample(self.name, self.run, self.sent[port], data), self.tick,
                             self.tick + period))

    def sense(self) -> None:
        scan_period = self.period * 4
        if self.tick < self.now() - SECOND:
            self.tick = (self.now() // scan_period + 1) * scan_period
            for port in (0, 1):
                self.roamer.publish((port, None, self.tick, self.tick))
        while self.tick <= self.now():
            if self.tick % scan_period == 0:
                self.send(1, self.dice.choice([900] * 15 + [12_000]), scan_period)
            self.send(0, 40, self.period)
            self.tick += self.period

    def lap(self, senses: bool = True) -> None:
        time.sleep(0.001)
        self.laps += 1
        if senses:
            self.sense()
        self.polled = self.now()
        self.roamer.poll()

    def drive(self, most_ms: int, senses: bool = True) -> None:
        until = self.now() + self.dice.randrange(most_ms) * MS
        while self.now() < until:
            self.lap(senses)

    def cross(self) -> None:
        goal, until = self.dice.randrange(self.zones), self.now() + 2 * SECOND
        self.stay_in(*{self.here, goal})
        while self.now() < until and not self.counts(goal):
            self.lap()
        self.drive(600)
        if self.counts(goal):
            self.here = goal
        self.stay_in(self.here)
        self.drive(1500)

    def dither(self) -> None:
        for _ in range(self.dice.randrange(8)):
            self.stay_in(self.dice.randrange(self.zones))
            self.drive(30)
        self.stay_in(self.here)

    def leave(self, why: tw.Sign) -> None:
        self.stay_in(why=why)
        while not self.roamer.is_signed_off():
            self.lap(senses=False)
        self.say("off", dropped=self.roamer.dropped())
        self.drive(300, senses=False)

    def roam(self) -> None:
        deeds = [lambda: self.leave(self.dice.choice([tw.Sign.LEFT, tw.Sign.PARKED])),
                 lambda: self.drive(400, senses=False), self.dither, *[self.cross] * 7]
        while not select.select([sys.stdin], [], [], 0)[0]:
            self.dice.choice(deeds)()
        self.leave(tw.Sign.LEFT)
        for zone in range(self.zones):
            self.stay_in(zone)
            while not self.counts(zone):
                self.lap()
            self.drive(300)
        self.leave(tw.Sign.PARKED)
        self.roamer.close()


if __name__ == "__main__":
    fcntl.fcntl(sys.stdout, fcntl.F_SETFL, os.O_APPEND | os.O_NONBLOCK)  # As a fail-safe's `write` must be.
    Vehicle(*sys.argv[1:]).roam()
