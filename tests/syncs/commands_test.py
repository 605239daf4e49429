"""No test can cut the power, so these watch which syncs the real commands make, and when."""

import collections
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

FEDERATION = f"""module = "{os.environ['MODULE']}"
ingress.door = {{}}
federate.adder.type = "Adder"
subscriber.books.from = "adder.sum"
connect = [{{ from = "door", to = "adder" }}]
"""
CLUSTER = "--cluster=data/cluster.toml"
BOOT_MARKS = Path(os.environ.get("RUNTIME_DIRECTORY", "/dev/shm"), f"tagwarden-{os.geteuid()}")


def must_last(deed: str, path: Path) -> bool:
    """Scratch files need not, and boot marks must not. A node may exit in the middle of work on a log's own
    files, whose syncs the storage layer's tests check on a simulated disk. A pack or a segment is void before
    it is removed."""
    is_scratch = "releases" in path.parts or path.match("backlog-*") or path.is_relative_to(BOOT_MARKS)
    in_log = any(re.fullmatch(r"shard-\d+", folder.name) for folder in path.parents)
    is_void = deed == "remove" and (path.name == "change.pack" or path.suffix == ".segment")
    return not is_scratch and not is_void and (not in_log or path.name == "started")


def unsynced(notes: list[list[str]]) -> list[str]:
    """A draft that is renamed into place vouches for its content, and its thread's earlier names."""
    synced = set()
    owed = collections.defaultdict(dict)  # By thread and folder: the change that waits for a sync.
    problems = []
    for thread, deed, *names in notes:
        first, last = Path(names[0]), Path(names[-1])
        if deed in ("sync", "remove"):
            owed[thread].pop(first, None)
        if deed == "sync":
            synced.add(first)
        elif must_last(deed, last):
            if deed == "rename" and first.name.startswith(last.name + "."):
                made = [it for it in owed[thread].values() if not it.startswith("remove")]
                problems += [f"{last} came before a sync of: {it}" for it in made]
                if first not in synced:
                    problems.append(f"{last} came before a sync of its content")
                synced.discard(first)
            for path in first, last:
                if deed != "remove" or path.parent not in owed[thread]:
                    owed[thread][path.parent] = f"{deed} {path}"
    return problems + [f"no sync after: {it}" for changes in owed.values() for it in changes.values()]


class Syncs(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.notes = self.folder / "notes"
        (self.folder / "sums.toml").write_text(FEDERATION)

    def start(self, *arguments, spy=None, **streams):
        environment = os.environ | {"LD_PRELOAD": os.environ["SPY"], "SPY_NOTES": str(self.notes)}
        environment |= spy or {}
        environment["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        process = self.enterContext(subprocess.Popen(
            [os.environ["TAGWARDEN"], *arguments], cwd=self.folder, env=environment, text=True,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | streams))
        self.addCleanup(process.kill)
        return process

    def finish(self, process, code=0):
        out, err = process.communicate()
        self.assertEqual(process.returncode, code, err)
        return out, err

    def run_command(self, *arguments, code=0, **options):
        return self.finish(self.start(*arguments, **options), code)

    def up(self, *options, spy=None):
        cluster = self.start("up", "sums.toml", "--data=data", "--no-realtime", *options, spy=spy)
        self.assertTrue(any(line.startswith("ready") for line in cluster.stdout))
        return cluster

    def await_copies(self, cluster=CLUSTER):
        while self.start("status", "--copies", cluster, stdout=subprocess.DEVNULL).wait() != 0:
            time.sleep(0.2)

    def stop(self, cluster, code=0):
        cluster.send_signal(signal.SIGINT)
        self.finish(cluster, code)

    def expect_synced(self, *expected):
        """Judges the programs that have ended since the last call. They must have changed those names."""
        notes = [line.split("\t") for line in self.notes.read_text().splitlines()]
        self.notes.unlink()
        self.assertEqual(unsynced(notes), [])
        changed = [Path(note[-1]) for note in notes if note[1] != "sync"]
        for pattern in expected:
            self.assertTrue(any(path.match(pattern) for path in changed), pattern)
        return notes

    def write_cluster(self):
        text = '[[node]]\nname = "quay"\nhost = "127.0.0.1"\nport = 7400\n'
        (self.folder / "cluster.toml").write_text(text)

    def test_init_and_pack(self):
        self.write_cluster()
        self.run_command("init", "sums.toml", "--cluster=cluster.toml", "--data=deep/down")
        self.expect_synced("deep", "quay/shard-0")
        self.run_command("pack", "sums.toml", "--cluster=cluster.toml", "--out=pack")
        self.expect_synced("pack")

    def test_certificates(self):
        self.write_cluster()
        for action in ([], ["--client=gate"], ["--withdraw=client-gate"], ["--new-authority"], ["--renew"],
                       ["--withdraw-replaced"]):
            with self.subTest(action):
                self.run_command("certify", "--cluster=cluster.toml", *action)
                self.expect_synced("*.pem")

    def test_a_drain_a_damaged_log_and_a_change(self):
        cluster = self.up("--nodes=3")
        self.run_command("drain", "node1", CLUSTER, "--wait=90s", "--timeout=90s")
        self.run_command("drain", "node1", "--undo", CLUSTER, "--wait=90s", "--timeout=90s")
        self.stop(cluster)
        self.expect_synced("node1/drained", "started")
        for file in (self.folder / "data/node1/shard-0").iterdir():
            file.write_text("damage")
        self.stop(self.up())
        self.expect_synced("node1/shard-0.damaged-1")
        self.run_command("change", "sums.toml", "--data=data", "--nodes=2")
        deeds = [note[1:] for note in self.expect_synced("node0/shard-0")]
        # A pack that has lost some files must not pass for a whole one.
        pack = self.folder / "data/change.pack"
        self.assertEqual(deeds[deeds.index(["remove", f"{pack}/change"]) + 1], ["sync", str(pack)])

    def test_an_export(self):
        self.stop(self.up())
        self.notes.unlink()
        self.run_command("history", "data", "--mcap=out.mcap")
        deeds = [line.split("\t")[1:] for line in self.notes.read_text().splitlines()]
        at, = (place for place, deed in enumerate(deeds) if deed[0] == "rename")
        self.assertIn(["sync", deeds[at][1]], deeds[:at])
        self.assertIn(["sync", str(self.folder)], deeds[at:])

    def test_a_durable_tail_acknowledges_only_what_is_synced_to_its_file(self):
        cluster = self.up()
        (self.folder / "input").write_text("5\n7\n")
        self.run_command("publish", "door", "--input=input", CLUSTER, "--timeout=90s")
        tail = ["tail", "--durable=books", "--count=1", CLUSTER, "--timeout=90s"]
        with (self.folder / "books").open("w") as books:
            _, complaint = self.run_command(*tail, spy={"SPY_FAILS_SYNCS": "1"}, stdout=books, code=1)
        self.assertIn("cannot sync the output", complaint)
        self.assertEqual(json.loads(self.run_command(*tail)[0])["value"], 5)
        self.stop(cluster)

    def test_no_node_acts_on_a_verdict_that_a_power_cut_could_take_back(self):
        cluster = self.up("--nodes=4", spy={"SPY_LINGERS_AFTER": "-standing-0"})
        self.await_copies()
        (self.folder / "next.toml").write_text(FEDERATION + 'federate.more.type = "Counter"\n')
        self.run_command("apply", "next.toml", "--stop", CLUSTER, "--timeout=90s")
        self.await_copies()
        self.stop(cluster)
        before_verdict = re.split(r"/offered/\S+-verdict\n", self.notes.read_text())[0]
        self.assertNotIn("generation-0", before_verdict)
        # A keeper stores its vote once it has the proposal.
        votes = r"({0}/offered)/\S+-proposal\n.*\1/\S+-standing-\d\n.*sync\t\S+\1\n"
        voters = [node for node in range(4) if re.search(votes.format(f"node{node}"), before_verdict, re.S)]
        self.assertGreaterEqual(len(voters), 2)

    def test_a_copy_starts_again_once_a_shortage_has_passed(self):
        cluster = self.up("--nodes=3")
        self.await_copies()
        marks = [log / "lacks-memory" for log in self.folder.glob("data/node1/shard-?")]
        for mark in marks:
            mark.touch()
        (self.folder / "input").write_text("5\n")
        publishing = self.start("publish", "door", "--input=input", CLUSTER, "--timeout=90s")
        self.assertIn("starts again", next(line for line in cluster.stderr if "has halted" in line))
        self.assertTrue(any("starts again in 2 s" in line for line in cluster.stderr))
        for mark in marks:
            mark.unlink()
        self.finish(publishing)
        self.await_copies()
        self.stop(cluster)

    def test_a_copy_that_could_not_sync_is_forgotten_once_it_has_moved(self):
        with (self.folder / "sums.toml").open("a") as file:
            file.write('federate.pinned = { type = "Counter", pin = 1 }\n')
        with (self.folder / "cluster.toml").open("w") as file:
            for node in range(4):
                reserved = self.enterContext(socket.socket())
                reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                reserved.bind(("127.0.0.1", 0))
                port = reserved.getsockname()[1]
                file.write(f'[[node]]\nname = "n{node}"\nhost = "127.0.0.1"\nport = {port}\n')
        cluster = "--cluster=cluster.toml"
        self.run_command("init", "sums.toml", cluster, "--data=data", "--start-in=0s")
        nodes = [self.start("node", "sums.toml", cluster, "--data=data", f"--name=n{node}", "--no-realtime",
                            stderr=subprocess.PIPE if node == 1 else subprocess.DEVNULL) for node in range(4)]
        (self.folder / "input").write_text("5\n")
        self.await_copies(cluster)
        shards = json.loads(self.start("status", "--json", cluster).communicate()[0])["shards"]
        shard = next(each["id"] for each in shards if not each["pinned"])
        (self.folder / f"data/n1/shard-{shard}/fails-syncs").touch()
        self.run_command("publish", "door", "--input=input", cluster, "--timeout=90s")
        for news in (f"shard {shard} has halted", f"shard {shard}: its copy has moved to another node"):
            self.assertTrue(any(news in line for line in nodes[1].stderr), news)
        while (self.folder / f"data/n1/shard-{shard}/fails-syncs").exists():
            time.sleep(0.05)
        nodes[1].terminate()
        self.finish(nodes[1])


if __name__ == "__main__":
    unittest.main()
