"""Backups of federations that are not in their best health."""

import shutil
import unittest

from local_cluster import cluster_of, first, tagwarden

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

class Account(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        instalments: int = 0

    params: Params
    state: int
    fee = tw.Input(int)
    owed = tw.Output(int)

    def initial(self):
        return 1200 // self.params.instalments

    @tw.on(fee, writes=[owed])
    def book(self, fee):
        self.state += fee
        self.owed.set(self.state)
"""
FILE = """
module = "accounts.py"
ingress.fees = {}
subscriber.books.from = "account.owed"
connect = [{ from = "fees", to = "account" }]
federate.account.type = "Account"
"""
SOUND = FILE + "federate.account.params.instalments = 12"


class RestoreTest(unittest.TestCase):
    def start(self, federation):
        self.cluster = self.enterContext(cluster_of(federation))
        (self.cluster.folder / "accounts.py").write_text(MODULE)
        return self.enterContext(self.cluster.start("--nodes=1"))

    def must(self, *words):
        done = tagwarden(*words)
        self.assertEqual(done.returncode, 0, done.stdout)

    def command(self, *words):
        self.must(*words, "--cluster", self.cluster.data / "cluster.toml")

    def back_up_and_restore(self):
        self.command("backup", self.cluster.folder / "daily")
        self.cluster.crash()
        shutil.rmtree(self.cluster.data)
        self.must("restore", self.cluster.folder / "daily", self.cluster.file, "--data", self.cluster.data)
        return self.enterContext(self.cluster.start("--nodes=1"))

    def test_incidents_asks_for_no_generation_from_before_the_restore(self):
        self.start(SOUND)
        self.back_up_and_restore()
        self.command("stop")
        self.cluster.wait()
        self.must("incidents", self.cluster.data)
        self.cluster.file.write_text('subscriber.more.from = "fees"' + SOUND)
        self.must("change", self.cluster.file, "--data", self.cluster.data)
        self.must("incidents", self.cluster.data)

    def test_a_federate_that_never_started_stays_in_quarantine_with_its_messages(self):
        client = self.start(FILE)
        self.cluster.quarantined(client)
        with client.publisher() as publisher:
            publisher.port("fees").publish(5)
        client = self.back_up_and_restore()
        self.assertIn("ZeroDivisionError", self.cluster.quarantined(client)["account"])
        self.assertIn("suspended", tagwarden("stop", "--cluster", self.cluster.data / "cluster.toml").stdout)
        self.cluster.wait()
        self.cluster.file.write_text(SOUND)
        self.must("change", self.cluster.file, "--data", self.cluster.data, "--apply-to-backlog=account")
        client = self.enterContext(self.cluster.start("--nodes=1"))
        self.command("release", "account")
        with client.subscribe(durable="books") as books:
            self.assertEqual(first(books, 1)[0].value, 105)

    def test_a_spare_whose_params_are_placeholders_can_be_put_in_use_afterwards(self):
        client = self.start(FILE + "federate.account.spare = true")
        self.cluster.quarantined(client)
        client = self.back_up_and_restore()
        self.cluster.file.write_text(SOUND)
        self.command("apply", self.cluster.file, "--timeout=60s")
        self.command("release", "account")
        with client.publisher() as publisher:
            publisher.port("fees").publish(5)
        with client.subscribe(durable="books") as books:
            self.assertEqual(first(books, 1)[0].value, 105)


if __name__ == "__main__":
    unittest.main()
