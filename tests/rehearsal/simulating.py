"""Runs `tagwarden simulate`, and a cluster to compare it with."""

import json
import subprocess
from pathlib import Path

from rig import TAGWARDEN, Rig, eventually

DEPOT = Path(__file__).with_name("depot.toml").read_text()


class Simulating(Rig):
    def simulate(self, lines, *options, federation=DEPOT, code=0):
        """Returns each printed message's milliseconds and value."""
        (self.folder / "f.toml").write_text(federation)
        (self.folder / "in.jsonl").write_text(
            "".join(f"{line if isinstance(line, str) else json.dumps(line)}\n" for line in lines))
        done = subprocess.run([TAGWARDEN, "simulate", "f.toml", "--inputs=in.jsonl", *options],
                              cwd=self.folder, capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, code, done.stderr)
        self.out, self.err = done.stdout, done.stderr
        messages = [json.loads(line) for line in self.out.splitlines() if line.startswith("{")]
        return [(each["tag"]["time_ns"] / 1e6, each["value"]) for each in messages]

    def run_cluster(self, file, nodes):
        self.cluster = self.data / "cluster.toml"
        up = self.start(TAGWARDEN, "up", file, "--data", self.data, f"--nodes={nodes}", "--no-realtime",
                        "--stop-timeout=1h")
        self.addCleanup(up.wait)
        self.addCleanup(up.terminate)
        eventually("the cluster", lambda: "ready after" in up.log.read_text() or up.poll() is not None)
        self.assertIsNone(up.poll(), up.log.read_text())
        return up

    def publish_to_gate(self, values):
        """Returns the lines that give a simulation the same stamps."""
        subprocess.run([TAGWARDEN, "publish", "gate", "--cluster", self.cluster, "--timeout=5min"],
                       input="".join(json.dumps(value) + "\n" for value in values), text=True, check=True,
                       stdout=subprocess.DEVNULL)
        return [{"port": "gate", "at": f"{each['tag']['time_ns']}ns", "value": each["value"]}
                for each in map(json.loads, self.tail("gate", len(values)))]

    def tail(self, ports, count):
        return self.tagwarden("tail", ports, "--from-start", "--follow", f"--count={count}", "--cluster",
                              self.cluster).splitlines()
