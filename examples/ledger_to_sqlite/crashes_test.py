"""Kills the copier and the nodes, and compares the database with totals worked out from the port's seed."""

import os
import random
import select
import signal
import sqlite3
import subprocess
import tempfile
import time
import tomllib
import unittest
from collections.abc import Callable
from pathlib import Path

from harrowgate.books import SECOND_NS, Books, Span
from harrowgate.files import write_federation
from harrowgate.layout import lay_out
from harrowgate.processes import BUILD, TAGWARDEN

LAYOUT = lay_out(0.004, 1, False)


def crash(process: subprocess.Popen) -> None:
    process.kill()
    process.wait()


class CrashesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.federation = write_federation(LAYOUT, self.folder, None)
        self.data = self.folder / "data"
        self.file = self.folder / "ledger.db"
        self.logs = 0

    def start(self, *command: object) -> tuple[subprocess.Popen, Path]:
        self.logs += 1
        log = self.folder / f"{self.logs}.log"
        with log.open("w") as out:
            process = subprocess.Popen(list(map(str, command)), stdout=out)
        self.addCleanup(crash, process)
        return process, log

    def wait_for(self, what: str, done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 90
        while not done():
            self.assertLess(time.monotonic(), deadline, f"gave up waiting for {what}")
            time.sleep(0.005)

    def start_nodes(self, *faults: str) -> subprocess.Popen:
        up, log = self.start(TAGWARDEN, "up", self.federation, "--data", self.data, "--nodes=3",
                             "--no-realtime", *(f"--fault={fault}" for fault in faults))
        self.wait_for("the nodes", lambda: "ready" in log.read_text())
        return up

    def start_copier(self) -> tuple[subprocess.Popen, Path]:
        nodes = tomllib.loads((self.data / "cluster.toml").read_text())["node"]
        return self.start(BUILD / "bin" / "ledger_to_sqlite", self.file,
                          self.data / "keys/operator-admin.pem",
                          *(f"{node['host']}:{node['port']}" for node in nodes))

    def test_each_statement_is_booked_once(self) -> None:
        up = self.start_nodes()
        copier, log = self.start_copier()
        self.wait_for("a statement", lambda: "booked" in log.read_text())

        # The worst moment: the copier commits a statement, and no node is left to hear its acknowledgement.
        database = sqlite3.connect(self.file, isolation_level=None, timeout=90)
        self.addCleanup(database.close)
        database.execute("BEGIN IMMEDIATE")
        booked = database.execute("SELECT count(*) FROM statements").fetchone()[0]
        self.wait_for("a statement in hand", lambda: log.read_text().count("@") > booked)
        nodes = [os.pidfd_open(int(pid)) for task in Path(f"/proc/{up.pid}/task").iterdir()
                 for pid in (task / "children").read_text().split()]
        crash(up)
        # A node's lock and port are free only once its last thread has ended.
        self.wait_for("the nodes to die with it", lambda: select.select(nodes, [], [], 0)[0] == nodes)
        database.execute("ROLLBACK")
        self.wait_for("its commit", lambda: log.read_text().count("booked") > booked)
        crash(copier)

        up = self.start_nodes("at=1s,node=0,kill=300ms", "at=2s,node=all,kill=300ms")
        copier, log = self.start_copier()
        self.wait_for("the repeat", lambda: "already there" in log.read_text())

        chance = random.Random(1)
        for _ in range(4):
            crash(copier)
            copier, log = self.start_copier()
            self.wait_for("a statement in hand", lambda: "@" in log.read_text())
            time.sleep(chance.random() / 500)
        self.wait_for("more statements", lambda: database.execute(
            "SELECT count(*) FROM statements").fetchone()[0] >= booked + 6)
        crash(copier)
        up.send_signal(signal.SIGINT)
        up.wait()
        self.check(database)

    def check(self, database: sqlite3.Connection) -> None:
        statements = database.execute("SELECT id, number, moves FROM statements ORDER BY rowid").fetchall()
        books = Books(LAYOUT, [Span(0, len(statements) * SECOND_NS)])
        postings = []
        for second, statement in enumerate(statements, 1):
            before = list(books.balances)
            books.advance(second * SECOND_NS, 0)
            name = f"ledger.statement@{second * SECOND_NS}+0"
            self.assertEqual(statement, (name, second, books.moves))
            postings += [(name, account, now - then)
                         for account, (then, now) in enumerate(zip(before, books.balances)) if now != then]
        self.assertGreater(len(postings), 0)
        self.assertEqual(database.execute("SELECT * FROM postings ORDER BY rowid").fetchall(), postings)
        accounts = database.execute("SELECT * FROM accounts").fetchall()
        self.assertEqual(accounts, list(enumerate(books.balances)))


if __name__ == "__main__":
    unittest.main()
