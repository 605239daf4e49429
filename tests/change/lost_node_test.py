"""Nodes fail at chosen stages of an `apply --stop`, while a client publishes and a durable subscriber reads.

The others must serve again before those come back, and the books must be exact. With SWEEP=3 or SWEEP=5,
every fault comes to each role at each stage, with that many copies, and the outages are printed.
"""

import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

TAGWARDEN = os.environ["TAGWARDEN"]
PATIENCE = 120
FEDERATION = f"""module = "{os.environ['MODULE']}"
ingress.door = {{}}
federate.adder.type = "Adder"
federate.spare = {{ type = "Counter", count = %d }}
subscriber.books.from = "adder.sum"
connect = [{{ from = "door", to = "adder", apart = true }}]
"""
# Each is the nth rename to a name. A keeper stores its standing as it stops, joins a round, and votes. The
# first also stores it before it combines.
STAGES = {"prepared": (1, "/changing"), "stopped": (2, "/changing"), "exported": (1, "-export"),
          "joined": (2, "-standing-{}"), "combining": (1, "-part-{}"), "proposed": (1, "-proposal"),
          "voted": (3, "-standing-{}"), "decided": (1, "-verdict"), "staging": (1, "/node-plan"),
          "archived": (2, "/tagwarden-folder"), "installed": (3, "/tagwarden-folder")}
ONLY_OF_KEEPERS = "joined", "proposed", "voted"


def wait_for(what, look):
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.02)
    return found


class LostNode(unittest.TestCase):
    def begin(self, nodes, copies):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.memory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.members, self.generation, self.nodes = 1, 0, {}
        (self.folder / "next.toml").write_text(FEDERATION % self.members)
        with (self.folder / "cluster.toml").open("w") as file:
            file.write(f"copies = {copies}\n")
            for node in range(nodes):
                reserved = self.enterContext(socket.socket())
                reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                reserved.bind(("127.0.0.1", 0))
                port = reserved.getsockname()[1]
                file.write(f'[[node]]\nname = "n{node}"\nhost = "127.0.0.1"\nport = {port}\n')
        created = self.call("init", "next.toml", "--data=data", "--start-in=0s")
        self.assertEqual(created.returncode, 0, created.stderr)
        for node in range(nodes):
            self.run_node(node)
        self.await_copies()
        self.begin_clients()

    def start(self, *words, **options):
        process = self.enterContext(subprocess.Popen(
            [TAGWARDEN, *words, "--cluster=cluster.toml"], cwd=self.folder, text=True, **options))
        self.addCleanup(process.kill)
        return process

    def call(self, *words):
        return subprocess.run([TAGWARDEN, *words, "--cluster=cluster.toml"], cwd=self.folder,
                              text=True, capture_output=True, timeout=PATIENCE, check=False)

    def trap_of(self, node):
        return self.folder / f"trap-{node}"

    def run_node(self, node):
        (marks := self.memory / str(node)).mkdir(exist_ok=True)
        words = "node", "--data=data", f"--name=n{node}", "--no-realtime", "--quiet"
        self.nodes[node] = self.start(*words, env={
            **os.environ, "LD_PRELOAD": os.environ["TRAP"], "TRAP_FILE": str(self.trap_of(node)),
            "RUNTIME_DIRECTORY": str(marks),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"})

    def await_copies(self):
        wait_for("all copies", lambda: self.call("status", "--copies").returncode == 0)

    def begin_clients(self):
        self.sent, self.read, self.longest_gap = 0, [], 0
        self.done = threading.Event()
        self.addCleanup(self.done.set)
        self.writer = self.start("publish", "door", "--session=till", "--timeout=1h", stdin=subprocess.PIPE,
                                 stdout=subprocess.DEVNULL)
        self.reader = self.start("tail", "--durable=books", "--follow", "--timeout=1h",
                                 stdout=subprocess.PIPE)
        self.writing = threading.Thread(target=self.write, daemon=True)
        self.writing.start()
        threading.Thread(target=self.take, daemon=True).start()
        self.await_service()

    def write(self):
        while not self.done.wait(0.01):
            print(1, file=self.writer.stdin, flush=True)
            self.sent += 1

    def take(self):
        last = time.monotonic()
        for line in self.reader.stdout:
            self.read.append(json.loads(line)["value"])
            self.longest_gap = max(self.longest_gap, time.monotonic() - last)
            last = time.monotonic()

    def await_service(self):
        wanted = self.sent + 2
        wait_for("a message that is sent from now on", lambda: len(self.read) >= wanted)

    def has_changed(self, node):
        return (self.folder / f"data/n{node}/generation-{self.generation}/end").exists()

    def is_changing(self, node):
        return (self.folder / f"data/n{node}/changing").exists()

    def arm(self, node, fault, stage):
        count, ending = STAGES[stage]
        count += stage == "voted" and node == 0
        self.trap_of(node).write_text(f"{count} {fault} {ending.format(node)}")

    def begin_apply(self):
        self.members += 1
        (self.folder / "next.toml").write_text(FEDERATION % self.members)
        return self.start("apply", "next.toml", "--stop", "--json", "--timeout=1min", stdout=subprocess.PIPE)

    def await_pause(self, node):
        wait_for("its pause", lambda: ") T " in Path(f"/proc/{self.nodes[node].pid}/stat").read_text())

    def bring_back(self, node, fault):
        if fault == "pause":
            self.await_pause(node)
            return self.nodes[node].send_signal(signal.SIGCONT)
        self.assertEqual(self.nodes[node].wait(PATIENCE), -signal.SIGKILL)
        if fault == "power":
            shutil.rmtree(self.memory / str(node))
        return self.run_node(node)

    def fail_in_a_change(self, *faults):
        """Each is a node, a fault and a stage. Returns whether it was made, and the faults that came."""
        for fault in faults:
            self.arm(*fault)
        others = set(self.nodes) - {node for node, _, _ in faults}
        earlier = set(self.folder.glob(f"data/n{min(others)}/offered/*-verdict"))
        applying = self.begin_apply()

        def have_ended():
            has_stopped = list(self.folder.glob(f"data/n{min(others)}/offered/*-verdict"))
            return has_stopped and set(has_stopped) != earlier and not any(map(self.is_changing, others))

        def came():
            return [each for each in faults if not self.trap_of(each[0]).exists()]

        # A node that is slow is passed by, and so misses some stages. One that fails in answering the order
        # keeps the federation from stopping at all.
        wait_for("the change to end", lambda: applying.poll() is not None or have_ended()
                 or any(stage == "prepared" for _, _, stage in came()))
        self.await_service()
        handled = []

        def are_back():
            for each in came():
                if each not in handled:
                    handled.append(each)
                    self.bring_back(*each[:2])
            return applying.poll() is not None and self.call("status", "--copies").returncode == 0

        wait_for("every node", are_back)
        for node, _, _ in faults:
            self.trap_of(node).unlink(missing_ok=True)
        told = json.loads(applying.stdout.read())
        made = told["result"] == "in force"
        self.assertEqual([self.has_changed(node) for node in self.nodes], [made] * len(self.nodes), told)
        self.assertTrue(not made or told["change"]["made"], told)
        self.assertEqual(list(self.folder.glob("data/*/offered/room-*")) if made else [], [])
        self.generation += made
        self.await_service()
        return made, handled

    def check_books(self):
        self.done.set()
        self.writing.join()
        self.writer.stdin.close()
        self.assertEqual(self.writer.wait(PATIENCE), 0)
        wait_for("the books", lambda: len(self.read) >= self.sent)
        self.assertEqual(self.read, list(range(1, self.sent + 1)))
        self.assertEqual(self.call("stop", "--timeout=1min").returncode, 0)
        for folders in "data", *(f"data/*/generation-{each}" for each in range(self.generation)):
            verified = subprocess.run([TAGWARDEN, "verify", *self.folder.glob(folders)], text=True,
                                      capture_output=True, check=False)
            self.assertEqual(verified.returncode, 0, verified)

    def is_made_despite(self, *faults):
        self.assertTrue(self.fail_in_a_change(*faults)[0])

    def test_a_client_that_first_met_a_node_of_the_earlier_plan_connects(self):
        self.begin(3, 3)
        self.check_books()
        for node in self.nodes.values():
            node.wait(PATIENCE)
        self.run_node(0)
        late = self.start("tail", "adder.sum", "--follow", stderr=subprocess.PIPE)
        next(line for line in late.stderr if "the time is not known" in line)
        self.nodes[0].kill()
        self.nodes[0].wait()
        (self.folder / "next.toml").write_text(FEDERATION % 2)
        changed = self.call("change", "next.toml", "--data=data")
        self.assertEqual(changed.returncode, 0, changed.stdout + changed.stderr)
        for node in self.nodes:
            self.run_node(node)
        wait_for("the client", lambda: "reading from cursor" in late.stderr.readline())

    def test_the_first_keeper_is_lost_before_it_combines(self):
        self.begin(3, 3)
        self.is_made_despite((0, "kill", "stopped"))
        self.is_made_despite((0, "pause", "joined"))
        self.check_books()

    def test_the_first_keeper_is_lost_as_it_decides(self):
        self.begin(3, 3)
        self.fail_in_a_change((0, "kill", "combining"))
        self.fail_in_a_change((0, "power", "voted"))
        self.is_made_despite((0, "kill", "decided"))
        self.check_books()

    def test_a_node_that_never_stopped_catches_up(self):
        self.begin(3, 3)
        self.is_made_despite((1, "power", "stopped"))
        self.is_made_despite((2, "power", "archived"))
        self.check_books()

    def test_a_node_that_is_no_keeper_is_lost(self):
        self.begin(4, 3)
        self.is_made_despite((3, "power", "stopped"))
        self.is_made_despite((3, "pause", "exported"))
        self.check_books()

    def test_two_of_five_copies_are_lost(self):
        self.begin(5, 5)
        self.is_made_despite((0, "kill", "exported"), (1, "power", "stopped"))
        self.is_made_despite((0, "pause", "voted"), (3, "kill", "installed"))
        self.check_books()

    def test_room_is_held_from_before_the_stop_and_given_back(self):
        self.begin(3, 3)
        self.arm(2, "pause", "stopped")
        applying = self.begin_apply()
        self.await_pause(2)
        held = [file.stat() for file in self.folder.glob("data/n2/offered/room-*")]
        self.assertEqual([0 < each.st_size <= each.st_blocks * 512 for each in held], [True] * 3)
        self.bring_back(2, "pause")
        self.assertEqual(applying.wait(PATIENCE), 0)
        self.await_copies()
        (self.folder / "next.toml").write_text(FEDERATION % 9)
        tried = self.call("apply", "next.toml", "--stop", "--dry-run", "--timeout=1min")
        self.assertEqual(tried.returncode, 0, tried)
        wait_for("the room", lambda: not list(self.folder.glob("data/*/offered/room-*")))

    def test_a_disk_from_the_middle_of_a_change_makes_no_majority_with_a_late_node(self):
        self.begin(3, 3)
        self.arm(2, "kill", "exported")
        self.arm(1, "pause", "staging")
        self.begin_apply()
        self.await_pause(1)
        shutil.copytree(self.folder / "data/n1", self.folder / "backup")
        self.bring_back(1, "pause")
        self.await_service()
        for node in self.nodes.values():
            node.kill()
            node.wait()
        shutil.rmtree(self.folder / "data/n1")
        (self.folder / "backup").rename(self.folder / "data/n1")
        self.run_node(2)
        self.run_node(1)
        wait_for("both to install it", lambda: not self.is_changing(1) and not self.is_changing(2))
        time.sleep(4)  # Were they taken for current, they would start without n0 by now.
        shards = json.loads(self.call("status", "--json").stdout or '{"shards": []}')["shards"]
        self.assertEqual([shard["id"] for shard in shards if shard["leader"]], [])
        self.run_node(0)
        self.generation += 1
        self.await_copies()
        self.check_books()

    def sweep(self, copies):
        self.begin(copies + 1, copies)
        for node, stage, fault in itertools.product((0, 1, copies), STAGES, ("kill", "pause", "power")):
            if node == copies and stage in ONLY_OF_KEEPERS:
                continue
            self.longest_gap = 0
            made, came = self.fail_in_a_change((node, fault, stage))
            print(f"n{node} {stage} {fault}: {'made' if made else 'not made'}",
                  f"with a gap of {self.longest_gap:.2f} s"
                  f"{'' if came else ', but it skipped that stage'}", flush=True)
        self.check_books()


if __name__ == "__main__":
    if "SWEEP" in os.environ:
        LostNode.runTest = lambda self: self.sweep(int(os.environ["SWEEP"]))
        unittest.main(defaultTest="LostNode.runTest")
    unittest.main()
