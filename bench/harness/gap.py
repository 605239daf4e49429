"""Times how long one client goes without an answer when the leader of three copies is frozen or killed.

The client sends a thousand small writes a second, and does not wait for one before it sends the next.
"""

import asyncio
import base64
import contextlib
import functools
import importlib
import itertools
import json
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from harrowgate.processes import BUILD, ENDS_WITH_US

from .interfaces import cluster, require
from .ours import TEMPLATES
from .tables import Column, plain
from .trial import Failure, Figures, Trial

FAULTS = ("pause", "kill")
PERIOD = 0.001
WARM_UP, FAULT_AT, FAULT_LASTS, END = 1.0, 2.0, 0.5, 4.0
MARGIN = 0.05  # For when the fault really comes.

COLUMNS: list[Column] = [
    ("system", 14, plain("system")), ("fault", 5, plain("fault")), ("gap ms", 6, plain("gap_ms", ".1f")),
    ("before", 6, plain("before_ms", ".1f")), ("after", 6, plain("after_ms", ".1f")),
    ("unanswered", 6, plain("unanswered"))]


def figures(system: str, fault: str, sent: int, answered_at: list[float]) -> Figures:
    """The longest waits for an answer that began before the fault, under it, and after it."""
    def longest(since: float, until: float) -> float:
        waits = itertools.pairwise([0.0, *answered_at, END])
        return 1000 * max((end - start for start, end in waits if start < until and end > since), default=0)

    return {"system": system, "fault": fault, "before_ms": longest(WARM_UP, FAULT_AT - MARGIN),
            "gap_ms": longest(FAULT_AT - MARGIN, FAULT_AT + FAULT_LASTS - MARGIN),
            "after_ms": longest(FAULT_AT + FAULT_LASTS - MARGIN, END),
            "unanswered": sent - len(answered_at)}


def run_tagwarden(within: str, fault: str, trial: Trial) -> Figures:
    sys.path.append(str(BUILD / "lib/python3/dist-packages"))
    library = importlib.import_module("tagwarden")
    at_us = round(1e6 * (FAULT_AT + random.uniform(0, MARGIN)))  # Not on a grid that the nodes keep.
    with contextlib.ExitStack() as stack:
        logs, scratch = stack.enter_context(trial.folders())
        federation = scratch / "answer.toml"
        federation.write_text((TEMPLATES / "answer.toml.in").read_text().replace("$within", within))
        stack.enter_context(cluster(federation, f"--data={logs}", "--nodes=3",
                                    f"--fault=at={at_us}us,node=0,{fault}={FAULT_LASTS}s"))
        client = stack.enter_context(library.Client(cluster=logs / "cluster.toml"))
        subscription, gate = client.subscribe("echo"), client.publisher().port("gate")
        leaders = [shard["leader"] for shard in client.status()["shards"]]
        require(leaders == ["node0"], f"the fault is for node0, but the leaders are {leaders}")
        answered_at: list[float] = []
        values: list[int] = []

        def read() -> None:
            while message := subscription.next(1):
                answered_at.append(client.now() / 1e9)
                values.append(message.value["value"])

        reader = threading.Thread(target=read)
        reader.start()
        start, sent = client.now() / 1e9, 0
        require(start < WARM_UP, "the client started too late")
        while (due := start + sent * PERIOD) < END:
            time.sleep(max(0, due - client.now() / 1e9))
            gate.publish({"value": sent, "source": 0, "round": 0, "heard": 1, "blind": 0, "filler": [0] * 5})
            sent += 1
        reader.join()
    require(values == list(range(sent)), "what came back is not what was sent")
    return figures(f"tagwarden-{within}", fault, sent, answered_at)


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
                 for _ in range(count)]
    return ports


@contextlib.contextmanager
def etcd_members(logs: Path) -> Iterator[dict[int, "subprocess.Popen[bytes]"]]:
    """By their ports for clients. Its default election timeout is 1 s."""
    ports = free_ports(6)
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    with contextlib.ExitStack() as stack:
        members = {}
        for number in range(3):
            member = members[ports[number]] = stack.enter_context(subprocess.Popen([
                *ENDS_WITH_US, "etcd", f"--name=m{number}", f"--data-dir={logs / str(number)}",
                "--heartbeat-interval=4", "--election-timeout=20", "--pre-vote",
                "--initial-cluster=" + ",".join(f"m{each}={urls[3 + each]}" for each in range(3)),
                *(f"--{key}-client-urls={urls[number]}" for key in ("listen", "advertise")),
                *(f"--{key}-peer-urls={urls[3 + number]}" for key in ("listen", "initial-advertise"))],
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            stack.callback(member.kill)
        yield members


def etcd_leader(ports: list[int]) -> int:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for port in ports * 100:
        with contextlib.suppress(OSError), direct.open(
                f"http://127.0.0.1:{port}/v3/maintenance/status", b"{}", 1) as answer:
            status = json.load(answer)
            if status.get("leader") == status["header"]["member_id"]:
                return port
        time.sleep(0.02)
    raise Failure("etcd elected no leader")


async def write_to_etcd(members: dict[int, "subprocess.Popen[bytes]"], fault: str) -> Figures:
    """As kind to etcd as can be: from just before the fault, it writes only to the two that will survive."""
    body = json.dumps({"key": "a2V5", "value": base64.b64encode(bytes(64)).decode()})
    request = f"POST /v3/kv/put HTTP/1.1\r\nHost: etcd\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    idle: dict[int, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = {port: [] for port in members}
    answered_at: list[float] = []
    ports = list(members)
    start = time.monotonic()

    async def put(port: int) -> None:
        reader, writer = idle[port].pop() if idle[port] else await asyncio.open_connection("127.0.0.1", port)
        writer.write(request)
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
        if head.startswith(b"HTTP/1.1 200"):
            answered_at.append(time.monotonic() - start)
        idle[port].append((reader, writer))

    async def strike() -> None:
        await asyncio.sleep(FAULT_AT - 0.2)
        leader = await asyncio.to_thread(etcd_leader, list(members))
        ports.remove(leader)
        await asyncio.sleep(start + FAULT_AT - time.monotonic())
        members[leader].send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        await asyncio.sleep(FAULT_LASTS)
        members[leader].send_signal(signal.SIGCONT)

    striking = asyncio.create_task(strike())
    puts = []
    for number in range(round(END / PERIOD)):
        await asyncio.sleep(start + number * PERIOD - time.monotonic())
        puts.append(asyncio.create_task(put(ports[number % len(ports)])))
    await striking
    await asyncio.wait(puts, timeout=1)
    return figures("etcd", fault, len(puts), answered_at)


def run_etcd(fault: str, trial: Trial) -> Figures:
    with trial.folders() as (logs, _), etcd_members(logs) as members:
        etcd_leader(list(members))
        return asyncio.run(write_to_etcd(members, fault))


# The budget decides how late a leader may be, as its election timeout does for etcd.
SYSTEMS: dict[str, Callable[[str, Trial], Figures]] = {
    **{f"tagwarden-{within}": functools.partial(run_tagwarden, within) for within in ("40ms", "10ms")},
    "etcd": run_etcd}
