"""A small federation on real processes, in which one sender is late for a while."""

import http.client
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TAGWARDEN_BUILD", ROOT / "build"))
TAGWARDEN = BUILD / "bin" / "tagwarden"
LATE = "--fault=federates=late,delay=400ms"

FEDERATION = """
name = {name}
module = "{module}"

[federate.late]
type = "Counter"

[federate.prompt]
type = "Counter"

[federate.merger]
type = "Merger"
maxwait = "100ms"

[federate.drain]
type = "Drain"

[[connect]]
from = "late"
to = "merger.left"
apart = true

[[connect]]
from = "prompt"
to = "merger.right"

[[connect]]
from = "merger"
to = "drain"

[budget.beat]
federates = "drain"
within = "150ms"
"""


def eventually(what, look):
    """Returns the first true thing that `look` gives, in far more time than that could need."""
    deadline = time.monotonic() + 90
    while True:
        try:
            if found := look():
                return found
        except ConnectionError:
            pass
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what}")
        time.sleep(0.05)


def eventually_equal(look, expected):
    try:
        eventually(expected, lambda: look() == expected)
    except AssertionError as error:
        raise AssertionError(f"{error}, and found {look()}") from None


def get(port, path, headers=None, method="GET", tls=None):
    """Returns the response, with its `text`."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        if tls:
            connection.connect()
            connection.sock = tls.wrap_socket(connection.sock, server_hostname="tagwarden-node")
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        response.text = response.read().decode()
        return response
    finally:
        connection.close()


class Rig(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data = self.folder / "data"
        self.keys = self.data / "keys"

    def start(self, *command):
        """Returns the process, whose `log` is all that it prints."""
        with tempfile.NamedTemporaryFile(dir=self.folder, delete=False) as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder)
        process.log = Path(log.name)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def write_federation(self, name="trial"):
        file = self.folder / "federation.toml"
        file.write_text(FEDERATION.format(name=json.dumps(name), module=BUILD / "lib" / "watched.so"))
        return file

    def up(self, *arguments, name="trial"):
        up = self.start(TAGWARDEN, "up", self.write_federation(name), "--data", self.data, *arguments)
        self.addCleanup(up.wait)
        self.addCleanup(up.terminate)
        eventually("the cluster", lambda: "ready after" in up.log.read_text() or up.poll() is not None)
        self.assertIsNone(up.poll(), up.log.read_text())
        nodes = tomllib.loads((self.data / "cluster.toml").read_text())["node"]
        self.ports = [node["web_port"] for node in nodes]
        return up

    def write_cluster(self, count, web=True):
        ports = []
        for _ in range(2 * count):
            held = self.enterContext(socket.socket())
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            ports.append(held.getsockname()[1])
        self.ports, self.nodes = ports[count:], {}
        self.data.mkdir(exist_ok=True)
        self.cluster = self.data / "cluster.toml"
        self.cluster.write_text("".join(
            f'[[node]]\nname = "node{node}"\nhost = "127.0.0.1"\nport = {ports[node]}\n'
            + f"web_port = {port}\n" * web
            for node, port in enumerate(self.ports)))

    def plan_nodes(self, count):
        """Makes the folders and keys of nodes that a test runs by itself."""
        self.write_cluster(count)
        self.tagwarden("certify", "--cluster", self.cluster)
        self.tagwarden("init", self.write_federation(), "--cluster", self.cluster, "--data", self.data,
                       "--start-in=1s")

    def run_node(self, node, *options):
        self.nodes[node] = self.start(TAGWARDEN, "node", "federation.toml", f"--name=node{node}",
                                      "--data", self.data, "--no-realtime", *options)

    def kill(self, node):
        self.nodes[node].kill()
        self.nodes[node].wait()

    def freeze(self, node):
        """A process runs on after the signal, until one of its threads gets a core to take it on."""
        self.nodes[node].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.nodes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def told(self, *arguments):
        """What a command prints with --json, which is nothing if no node answers it in time."""
        command = [TAGWARDEN, *arguments, "--cluster", self.cluster, "--json"]
        return json.loads(eventually(
            arguments, lambda: subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout))

    def shard_of(self, federate):
        return self.told("why", federate)["chain"][0]["shard"]

    def copies_of(self, federate):
        """The nodes with a copy of its shard, the planned leader first."""
        plan = json.loads(self.tagwarden("plan", self.folder / "federation.toml", "--cluster", self.cluster,
                                         "--json"))
        shard = plan["shards"][self.shard_of(federate)]
        return [int(name.removeprefix("node")) for name in shard["copies"]]

    def live(self, port):
        """What the page is told, or nothing if it is told to ask again."""
        response = get(port, "/api/live", self.bearer())
        return {} if response.status == 503 else json.loads(response.text)

    def send(self, port, path):
        """Returns the connection, without waiting for the answer."""
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        self.addCleanup(connection.close)
        connection.request("GET", path, headers=self.bearer())
        return connection

    def token(self):
        return (self.keys / "web-token").read_text().strip()

    def bearer(self):
        return {"Authorization": f"Bearer {self.token()}"}

    def tagwarden(self, *arguments):
        return subprocess.run([TAGWARDEN, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout
