"""Disks and machines that come back with less than they had confirmed, on real nodes."""

import json
import shutil
import signal
import subprocess
import unittest

from rig import BUILD, TAGWARDEN, Rig, eventually

# The maxwait makes the shard realtime. Any other syncs its marks.
FEDERATION = f"""
module = "{BUILD / "lib" / "gate.so"}"
retention.replay_window = "forever"
ingress.moves = {{}}
federate.gate = {{ type = "Gate", maxwait = "20ms" }}
connect = [{{ from = "moves", to = "gate" }}]
together = [{{ federates = ["moves", "gate"] }}]
"""
BLOCK = 4096
MOVE = "the confirmed move"


class OldDiskTest(Rig):
    def setUp(self):
        super().setUp()
        self.plan_nodes(3)

    def write_federation(self, name=None):
        file = self.folder / "federation.toml"
        file.write_text(FEDERATION)
        return file

    def ask(self, *arguments, lines=""):
        return subprocess.run([TAGWARDEN, *arguments, "--cluster", self.cluster], input=lines, text=True,
                              capture_output=True)

    def run_nodes(self, *options):
        for node in range(3):
            self.run_node(node, *options)
        eventually("current copies", lambda: self.ask("status", "--copies").returncode == 0)

    def kill_nodes(self):
        for node in range(3):
            self.kill(node)

    def publish(self, move):
        done = self.ask("publish", "moves", "--timeout=90s", lines=json.dumps(move) + "\n")
        self.assertEqual(done.returncode, 0, done.stderr)

    def expect_moves(self, moves):
        self.publish("last")
        tail = self.start(TAGWARDEN, "tail", "moves", "--from-start", "--cluster", self.cluster)
        eventually("the last move", lambda: '"last"' in tail.log.read_text())
        lines = [json.loads(line) for line in tail.log.read_text().splitlines() if line.startswith("{")]
        self.assertEqual([line["value"] for line in lines], [*moves, "last"])

    def await_status(self, text):
        eventually(text, lambda: text in self.ask("status", "--timeout=2s").stdout)
        self.assertFalse(self.ask("status").returncode == 0)

    def has_leader(self):
        return any(shard.get("leader") for shard in self.told("status")["shards"])

    def damage_last_write(self, node):
        """With the mark that a power loss drops."""
        folder = self.data / f"node{node}" / "shard-0"
        (segment,) = (file for file in folder.iterdir() if MOVE.encode() in file.read_bytes())
        content = segment.read_bytes()
        segment.write_bytes(content[:content.index(MOVE.encode())].ljust(len(content), b"\0"))
        state = folder / "state"
        state.write_bytes(state.read_bytes()[:2 * BLOCK] + bytes(BLOCK))

    def confirm_on_two_disks(self):
        self.run_nodes()
        self.kill(2)
        self.publish(MOVE)
        self.kill_nodes()

    def test_a_last_write_that_both_disks_damage_is_reported(self):
        self.confirm_on_two_disks()
        for node in (0, 1):
            self.damage_last_write(node)
        for node in range(3):
            self.run_node(node)
        self.await_status("MAY HAVE LOST A SAVED WRITE")
        self.assertIn("torn or damaged", self.nodes[0].log.read_text())
        eventually("current copies", lambda: self.ask("status", "--copies").returncode == 0)

        self.kill_nodes()
        self.run_nodes()
        self.await_status("MAY HAVE LOST A SAVED WRITE")
        self.ask("restart")
        eventually("its end", lambda: self.ask("status").returncode == 0)

    def test_so_is_one_that_is_damaged_beside_a_lost_disk(self):
        self.confirm_on_two_disks()
        self.damage_last_write(0)
        shutil.rmtree(self.data / "node1" / "shard-0")
        for node in range(3):
            self.run_node(node)
        self.await_status("MAY HAVE LOST A SAVED WRITE")

    def test_one_torn_write_loses_nothing_and_is_no_trouble(self):
        self.confirm_on_two_disks()
        self.damage_last_write(0)
        self.run_nodes()
        self.expect_moves([MOVE])
        self.assertIn("torn or damaged", self.nodes[0].log.read_text())
        self.assertNotIn("torn or damaged", self.nodes[1].log.read_text())
        self.assertNotIn("MAY HAVE LOST", self.ask("status").stdout)

    def test_two_disks_that_return_to_before_their_last_write_show_nothing(self):
        """The limit that docs/faults.md states under "What is not survived"."""
        self.run_nodes()
        self.kill(2)
        for node in (0, 1):
            self.freeze(node)
        files = {file: file.read_bytes() for file in self.data.glob("node[01]/shard-0/*")}
        for node in (0, 1):
            self.nodes[node].send_signal(signal.SIGCONT)
        self.publish(MOVE)
        self.kill_nodes()
        for file in self.data.glob("node[01]/shard-0/*"):
            file.unlink()
        for file, content in files.items():
            file.write_bytes(content)
        self.run_nodes()
        self.expect_moves([])

    def copy(self, source, to):
        shutil.rmtree(self.data / to, ignore_errors=True)
        shutil.copytree(self.data / source, self.data / to)

    def test_twin_backups_that_gave_up_the_third_place_wait_for_it(self):
        self.run_nodes()
        self.publish("first")
        self.kill_nodes()
        for node in range(3):
            self.copy(f"node{node}", f"old{node}")
        self.run_nodes()
        self.publish("second")
        self.kill_nodes()
        self.copy("node0", "real0")

        for node in range(3):
            self.copy(f"old{node}", f"node{node}")
        for _ in range(3):
            self.run_nodes()
            self.kill_nodes()
        self.run_nodes()
        self.kill(0)
        eventually("a vacancy", lambda: "vacant" in self.ask("status", "--timeout=2s").stdout)
        self.kill_nodes()

        self.copy("real0", "node0")
        for node in range(3):
            self.run_node(node)
        self.await_status("no other disk knows")
        self.assertFalse(self.has_leader())
        self.kill_nodes()
        for node in (1, 2):
            shutil.rmtree(self.data / f"node{node}" / "shard-0")
            self.run_node(node)
        self.run_node(0, "--vouch")
        self.expect_moves(["first", "second"])

    def test_a_resumed_machine_asks_both_other_copies_before_it_votes(self):
        clocks = [self.folder / f"vmclock{node}" for node in range(3)]
        for node, clock in enumerate(clocks):
            clock.write_bytes(bytes(BLOCK))
            self.run_node(node, "--vm-clock", clock)
        eventually("current copies", lambda: self.ask("status", "--copies").returncode == 0)
        self.publish(MOVE)
        for node in range(3):
            self.freeze(node)
        self.kill(0)
        with clocks[1].open("r+b") as page:
            page.seek(16)
            page.write(b"\1")
        for node in (1, 2):
            self.nodes[node].send_signal(signal.SIGCONT)
        self.await_status("waiting to hear from node0")
        self.assertIn("resumed from a snapshot", self.nodes[1].log.read_text())
        self.assertFalse(self.has_leader())
        self.run_node(0)
        self.expect_moves([MOVE])


if __name__ == "__main__":
    unittest.main()
