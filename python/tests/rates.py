"""Measures the Python client and Python federates, beside the same federates in C++.

PYTHONPATH=build/lib/python3/dist-packages /usr/bin/python3 python/tests/rates.py [--data DIR] PART...
"""

import argparse
import array
import ctypes
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tagwarden as tw
from federates import Charge, Cloud
from local_cluster import MODULES, cluster_of, first, wait_for

FLOATS = array.array("f", range(16_384))
SMALL = Charge(12, "a short note")
LARGE = Cloud(1, memoryview(FLOATS), b"")


def rate(count: int, work: Callable[[], object]) -> str:
    began, used = time.monotonic(), time.process_time()
    work()
    took, used = time.monotonic() - began, time.process_time() - used
    return f"{count / took:9,.0f}/s {used / count * 1e6:7.2f} us"


def read(subscription: tw.Subscription[Any], count: int, in_batches: bool) -> None:
    with subscription:
        if in_batches:
            while count > 0:
                count -= len(subscription.take(100))
        else:
            for _ in zip(range(count), subscription):
                pass


def measure_client(data: str | None) -> None:
    """One node. Publishing is timed until all is saved; reading is from the log."""
    for name, kind, port, value, count in [("small", "Ledger", "charge", SMALL, 400_000),
                                           ("64 KiB", "Mirror", "cloud", LARGE, 2_000)]:
        with cluster_of(MODULES + f"""
                ingress.gate = {{}}
                federate.echo.type = "{kind}"
                connect = [{{ from = "gate", to = "echo.{port}" }}]""", data) as cluster:
            client = cluster.start()
            wait_for("the start", lambda: client.now() > 500 * tw.ms)
            publisher = client.publisher()
            gate = publisher.port("gate")

            def send(value: object, batch: int) -> None:
                for _ in range(count // batch):
                    gate.publish(value) if batch == 1 else gate.publish_many([value] * batch)
                publisher.flush()

            plain = {"amount": 12, "note": "a short note"} if value is SMALL else \
                {"number": 1, "ranges": list(FLOATS), "image": b"", "corner": [0, 0]}
            for how, given, batch in ("dataclass", value, 1), ("in batches", value, 100), ("plain", plain, 1):
                print(f"{name:7} publish, {how:11}", rate(count, lambda: send(given, batch)))
            for how, of, in_batches in ("dataclass", type(value), False), ("in batches", type(value), True), \
                    ("plain", None, False):
                subscription = client.subscribe("gate.out", of=of, from_start=True)
                print(f"{name:7} read, {how:14}", rate(count, lambda: read(subscription, count, in_batches)))
            waits = []
            for _ in range(300):
                began = time.monotonic()
                publisher.wait_saved(gate.publish(value))
                waits.append(time.monotonic() - began)
            print(f"{name:7} publish and wait, median {statistics.median(waits) * 1e3:.2f} ms")


def measure_federates(data: str | None) -> None:
    """A chain of federates in one shard, each of which decodes a message and sends one on."""
    for name, kinds, value, count in [("small", ["Relay", "PythonRelay"], SMALL, 30_000),
                                      ("64 KiB", ["Mirror", "PythonMirror"], LARGE, 300)]:
        for kind in kinds:
            with cluster_of(MODULES + f"""
                    ingress.gate = {{}}
                    federate.first.type = "{kind}"
                    federate.link = {{ type = "{kind}", count = 19 }}
                    connect = [{{ from = "gate", to = "first" }}, {{ from = "first", to = "link[0]" }},
                               {{ from = "link", to = "link", chain = true }}]""", data) as cluster:
                client = cluster.start()
                wait_for("the start", lambda: client.now() > 500 * tw.ms)
                last = client.subscribe("link[18]", of=type(value), window_bytes=1 << 28)
                began = time.monotonic()
                with client.publisher() as publisher:
                    publisher.port("gate").publish_many([value] * count)
                read(last, count, True)
                print(f"{name:7} {kind:13} {20 * count / (time.monotonic() - began):11,.0f} reactions/s")


TILL = """
import tagwarden as tw

class Till(tw.Federate):
    charge = tw.Input(int)
    total = tw.Output(int)
    state: dict[int, int]

    def initial(self):
        return dict.fromkeys(range(%d), 0)

    @tw.on(charge, writes=[total])
    def book(self, number):
        account = number * 7919 %% len(self.state)
        self.state[account] += number
        self.total.set(self.state[account])
"""


def measure_states(data: str | None) -> None:
    """What a step costs its node, by the size of the state, in a flood and with one message at a time."""
    for size in 100, 10_000, 1_000_000:
        with cluster_of("""
                module = "till.py"
                ingress.gate = {}
                federate.till.type = "Till"
                connect = [{ from = "gate", to = "till" }]""", data) as cluster:
            (cluster.folder / "till.py").write_text(TILL % (size // 16))
            client = cluster.start()
            totals = client.subscribe("till", window_bytes=1 << 28)
            node, = cluster.nodes().values()
            threads = list(Path(f"/proc/{node}/task").glob("*/schedstat"))

            def nanoseconds() -> int:
                return sum(int(each.read_text().split()[0]) for each in threads if each.exists())

            with client.publisher() as publisher:
                for how, batch, rounds in ("in a flood", 500_000, 1), ("one at a time", 1, 300):
                    began = nanoseconds()
                    for start in range(0, rounds * batch, batch):
                        publisher.port("gate").publish_many(range(start, start + batch))
                        first(totals, batch)
                    each = (nanoseconds() - began) / (rounds * batch)
                    print(f"{size:9,} bytes, {how:13} {each / 1e3:8.2f} us")


def measure_isolation(data: str | None) -> None:
    """How late C++ federates with a maxwait of 20 ms are, while the Python that feeds them takes its time."""
    for busy in "0ms", "200ms":
        with cluster_of(MODULES + f"""
                federate.hog = {{ type = "Hog", params.busy = "{busy}" }}
                federate.guard = {{ type = "Watch", count = 100, maxwait = "20ms" }}
                connect = [{{ from = "hog.count", to = "guard.count" }}]""", data) as cluster:
            client = cluster.start(realtime=True)
            time.sleep(1)
            seen = client.subscribe("guard[99]")
            lags = sorted((client.now() - got.tag.time) / tw.ms for _, got in zip(range(600), seen))
            print(f"reactions of {busy:6} lag at a subscriber: median {lags[300]:.1f} ms, "
                  f"p99 {lags[594]:.1f} ms, worst {lags[-1]:.1f} ms")


def measure_fail_safe(data: str | None) -> None:
    """How late each form of fail-safe is while a call holds the GIL for 200 ms."""
    written, called = [], []
    device, wire = os.pipe()
    os.set_blocking(wire, False)
    listener = subprocess.Popen([sys.executable, "-uc", "import os, time\n"
                                 "while os.read(0, 1): print(time.monotonic())"],
                                stdin=device, stdout=subprocess.PIPE)
    assert listener.stdout
    for _ in range(20):
        moments: list[float] = []
        due = time.monotonic() + 0.05
        with tw.Watchdog(tw.Device(period=10 * tw.ms, deadline=40 * tw.ms, write=(wire, b"x"),
                                   on_lapse=lambda: moments.append(time.monotonic()))):
            ctypes.PyDLL(None).usleep(200_000)
        written.append(float(listener.stdout.readline()) - due)
        listener.stdout.readline()
        called.append(moments[0] - due)
    os.close(wire)
    for how, late in ("write", written), ("on_lapse", called):
        print(f"{how} late: median {statistics.median(late) * 1e3:.2f} ms, worst {max(late) * 1e3:.2f} ms")


PARTS = {"client": measure_client, "federates": measure_federates, "states": measure_states,
         "isolation": measure_isolation, "fail-safe": measure_fail_safe}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--data", help="where the nodes keep their logs")
    options = parser.parse_args()
    for part in options.parts:
        PARTS[part](options.data)
