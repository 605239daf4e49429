#!/usr/bin/env python3
"""Times the MQTT bridge on a backlog, in each direction. Its argument is a folder for scratch data."""

import contextlib
import json
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parents[2] / "build"
LOADS = (("json", 20, 30_000), ("json", 256 << 10, 300), ("encoded", 256 << 10, 300))
FEDERATION = """module = "books.so"
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger" }]
subscriber.charges.from = "gate.out"
"""


class Rig:
    def __init__(self, stack: contextlib.ExitStack, folder: Path) -> None:
        self.stack, self.folder = stack, folder
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]
        self.broker = ["-h", "127.0.0.1", "-p", self.port, "-V", "5", "-t", "charges"]
        (folder / "books.toml").write_text(FEDERATION)
        (folder / "broker.conf").write_text(
            f"user root\nlistener {self.port} 127.0.0.1\nallow_anonymous true\n"
            "max_queued_messages 0\nlog_dest none\nset_tcp_nodelay true\n")
        self.start("mosquitto", "-c", "broker.conf", stderr=subprocess.DEVNULL)
        up = self.start(BUILD / "bin/tagwarden", "up", "books.toml", "--data=.", "--nodes=3",
                        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert up.stdout and up.stdout.readline().startswith("ready")

    def start(self, *command: object, **streams: Any) -> "subprocess.Popen[str]":
        streams.setdefault("stdout", subprocess.DEVNULL)
        process = self.stack.enter_context(
            subprocess.Popen(list(map(str, command)), cwd=self.folder, text=True, **streams))
        self.stack.callback(process.kill)
        return process

    def tagwarden(self, *arguments: object, **streams: Any) -> "subprocess.Popen[str]":
        return self.start(BUILD / "bin/tagwarden", *arguments, "--cluster=cluster.toml", **streams)

    def paused_bridge(self, route: str) -> "subprocess.Popen[str]":
        (self.folder / "bridge.toml").write_text(
            f"[broker]\nhost = '127.0.0.1'\nport = {self.port}\nclient_id = 'b'\n{route}\ntopic = 'charges'")
        bridge = self.tagwarden("mqtt", "bridge.toml", stderr=subprocess.PIPE)
        assert bridge.stderr and "ready" in bridge.stderr.readline()
        bridge.send_signal(signal.SIGSTOP)
        return bridge


def seconds_for(rig: Rig, way: str, form: str, note: str, count: int) -> float:
    line = json.dumps({"amount": 12, "note": note})
    if way == "in":
        bridge = rig.paused_bridge(f"[[in]]\nport = 'gate'\nat_least_once = true\nformat = '{form}'")
        reader = rig.tagwarden("tail", "ledger", "--from-start", "--count", count, stderr=subprocess.DEVNULL)
        encoded = struct.pack("<q?I", 12, True, len(note)) + note.encode()
        (rig.folder / "line").write_bytes(encoded if form == "encoded" else line.encode())
        writer = rig.start("mosquitto_pub", *rig.broker, "-q", 1,
                           "-f", "line", "--repeat", count, "--nodelay")
    else:
        source = "durable = 'charges'" if way == "events" else "port = 'gate.out'\ndeadline = '1h'"
        bridge = rig.paused_bridge(f"[[out]]\n{source}\nformat = '{form}'")
        reader = rig.start("mosquitto_sub", *rig.broker, "-C", count, "-F", "%l", "-W", 60)
        (rig.folder / "lines").write_text((line + "\n") * count)
        writer = rig.tagwarden("publish", "gate", "--input=lines")
    assert writer.wait() == 0
    began = time.monotonic()
    bridge.send_signal(signal.SIGCONT)
    assert reader.wait() == 0
    return time.monotonic() - began


def main() -> None:
    for way in ("in", "commands", "events"):
        for form, size, count in LOADS:
            with contextlib.ExitStack() as stack:
                folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=sys.argv[1])))
                rate = count / seconds_for(Rig(stack, folder), way, form, "x" * size, count)
            print(f"{way:8} {form:7} {size:6} B of text: {rate:8,.0f} messages/s", flush=True)


if __name__ == "__main__":
    main()
