"""A vehicle's radio. The vehicle has a network of its own, in which the radio listens on the nodes' ports."""

import asyncio
import contextlib
import ctypes
import os
import random
import socket
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Awaitable, NamedTuple

CLONE_NEWNET = 0x40000000
LOOPBACK = "127.0.0.1"
Address = tuple[str, int]


class Weather(NamedTuple):
    """Each acts on each datagram, either way. A stream is only delayed, or held while the radio is dead."""

    loss: float = 0
    doubles: float = 0
    jitter_s: float = 0.001
    stragglers: float = 0  # The share that comes up to a second late.
    dead: str = ""  # "up", "down" or both.
    blocked: str = ""  # Likewise, for datagrams alone.


WEATHERS = {
    "clear": Weather(),
    "lossy": Weather(loss=0.01, jitter_s=0.003),
    "stormy": Weather(loss=0.25, doubles=0.1, jitter_s=0.008),
    "echoing": Weather(doubles=0.5, stragglers=0.1),
    "slow": Weather(loss=0.02, jitter_s=0.06),
    "no datagrams": Weather(blocked="up down"),
    "no datagrams up": Weather(blocked="up"),
    "no datagrams down": Weather(blocked="down"),
    "dead": Weather(dead="up down"),
    "mute": Weather(dead="up"),
    "deaf": Weather(dead="down"),
}
# A vehicle must get fresh commands in these, however long they last.
LASTING = ["lossy", "no datagrams", "no datagrams up", "no datagrams down", "echoing", "clear"]


class Radio:
    """Make it on any thread, and `run` it on one. Programs that `inside` starts are in its network."""

    def __init__(self, ports: list[int], seed: str, lasting: str) -> None:
        self.dice = random.Random(seed)
        self.weather = self.lasting = WEATHERS[lasting]
        self.is_calm = False
        self.counts: Counter[str] = Counter()
        self.changes: list[tuple[int, str]] = []  # Each with its time on the wall clock.
        self.address = LOOPBACK
        self.uplinks: dict[tuple[int, Address], socket.socket] = {}  # By node's port and vehicle's socket.
        self.streams: set[asyncio.StreamWriter] = set()
        self.inside = ThreadPoolExecutor(1)
        self.doors = self.inside.submit(self.open_network, ports).result()

    @staticmethod
    def open_network(ports: list[int]) -> dict[int, tuple[socket.socket, socket.socket]]:
        """Only the calling thread enters it."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a vehicle's network; run this in tools/isolated")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True,
                       env={"PATH": os.environ["PATH"] + ":/usr/sbin"})
        doors = {port: (socket.create_server((LOOPBACK, port)), socket.socket(type=socket.SOCK_DGRAM))
                 for port in ports}
        for port, (_, datagrams) in doors.items():
            datagrams.bind((LOOPBACK, port))
            datagrams.setblocking(False)
        return doors

    async def run(self, ended: Awaitable[object]) -> None:
        async with contextlib.AsyncExitStack() as stack:
            for port, (listener, datagrams) in self.doors.items():
                await stack.enter_async_context(await asyncio.start_server(self.connect, sock=listener))
                asyncio.get_running_loop().add_reader(stack.enter_context(datagrams), self.pass_up, port)
            stack.callback(self.close_uplinks)
            await self.change_weather()
            await ended

    async def change_weather(self) -> None:
        while not self.is_calm:
            name = self.dice.choice(["clear", "lossy", "lossy", "lossy"] * 3 + [*WEATHERS])
            self.weather = WEATHERS[name]
            self.changes.append((time.time_ns(), name))
            if self.dice.random() < 0.15:
                self.move()
            await asyncio.sleep(self.dice.choice([0.03, 0.1, 0.3, 1, 2]))
        self.weather = self.lasting

    def move(self) -> None:
        """Answers to the old address are lost. Half the time the connections break too."""
        self.address = f"127.0.1.{self.dice.randint(1, 250)}"
        self.changes.append((time.time_ns(), "new address"))
        self.close_uplinks()
        if self.dice.random() < 0.5:
            for stream in self.streams:
                stream.transport.abort()

    def close_uplinks(self) -> None:
        for uplink in self.uplinks.values():
            asyncio.get_running_loop().remove_reader(uplink)
            uplink.close()
        self.uplinks.clear()

    def pass_up(self, port: int) -> None:
        door = self.doors[port][1]
        with contextlib.suppress(OSError):
            packet, sender = door.recvfrom(65536)
            if (port, sender) not in self.uplinks:
                uplink = self.uplinks[port, sender] = socket.socket(type=socket.SOCK_DGRAM)
                uplink.setblocking(False)
                uplink.bind((self.address, 0))
                asyncio.get_running_loop().add_reader(uplink, self.pass_down, uplink, door, sender)
            self.carry("up", packet, self.uplinks[port, sender], (LOOPBACK, port))

    def pass_down(self, uplink: socket.socket, door: socket.socket, vehicle: Address) -> None:
        with contextlib.suppress(OSError):
            self.carry("down", uplink.recv(65536), door, vehicle)

    def carry(self, way: str, packet: bytes, by: socket.socket, to: Address) -> None:
        def arrive() -> None:
            with contextlib.suppress(OSError):
                by.sendto(packet, to)

        weather = self.weather
        self.counts[f"datagrams {way}"] += 1
        for _ in range(1 + (self.dice.random() < weather.doubles)):
            if way not in weather.dead + weather.blocked and self.dice.random() >= weather.loss:
                most_s = 1 if self.dice.random() < weather.stragglers else weather.jitter_s
                asyncio.get_running_loop().call_later(self.dice.uniform(0, most_s), arrive)

    async def connect(self, from_vehicle: asyncio.StreamReader, to_vehicle: asyncio.StreamWriter) -> None:
        with contextlib.closing(to_vehicle), contextlib.suppress(OSError):
            from_node, to_node = await asyncio.open_connection(
                LOOPBACK, to_vehicle.get_extra_info("sockname")[1], local_addr=(self.address, 0))
            self.streams |= {to_vehicle, to_node}
            await asyncio.gather(self.pour("up", from_vehicle, to_node),
                                 self.pour("down", from_node, to_vehicle))

    async def pour(self, way: str, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while (data := await source.read(65536)) and not sink.is_closing():
                due = time.monotonic() + self.dice.uniform(0, self.weather.jitter_s)
                while way in self.weather.dead or time.monotonic() < due:
                    await asyncio.sleep(0.002)
                sink.write(data)
        self.streams.discard(sink)
