"""A table's spare rows are put in use while the federation runs."""

import json
import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, tagwarden, wait_for

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

class Account(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        deposit: int = 0

    params: Params
    state: int
    fee = tw.Input(int)
    balance = tw.Output(int)

    def initial(self):
        return self.params.deposit

    @tw.on(fee, writes=[balance])
    def pay(self, fee):
        self.state -= fee
        self.balance.set(self.state)
"""
NEEDS_A_STOP = 'subscriber.more.from = "fees"\nretention.incident_quota = "128MiB"'

FILE = """
module = "accounts.py"
ingress.fees = {}
subscriber.books.from = "account.balance"
connect = [{ from = "fees", to = "account" }]

[federate.account]
type = "Account"
rows = "customers.csv"
key = "number"
complete = true
spare = { column = "spare" }
params.deposit = { column = "deposit" }
"""


class SparesTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FILE))
        (self.cluster.folder / "accounts.py").write_text(MODULE)
        self.write("0,true")
        self.client = self.enterContext(self.cluster.start("--nodes=3", "--verify"))
        self.books = self.enterContext(self.client.subscribe(durable="books"))

    def write(self, second, third="0,true"):
        (self.cluster.folder / "customers.csv").write_text(
            f"number,deposit,spare\nC1,100,\nC2,{second}\nC3,{third}\n")

    def command(self, *words):
        return tagwarden(*words, "--cluster", self.cluster.data / "cluster.toml")

    def apply(self, *options):
        done = self.command("apply", self.cluster.file, "--json", "--timeout=60s", *options)
        return json.loads(done.stdout.splitlines()[-1])

    def expect_after_a_fee(self, **balances):
        with self.client.publisher() as publisher:
            publisher.port("fees").publish(1)
        self.assertEqual({each.port: each.value for each in first(self.books, len(balances))},
                         {f"account[{key}].balance": cents for key, cents in balances.items()})

    def test_a_spare_starts_from_its_row_and_then_keeps_its_state(self):
        self.expect_after_a_fee(C1=99)
        self.write("500,")
        self.assertEqual(self.apply()["result"], "in force")
        self.expect_after_a_fee(C1=98, C2=499)
        wait_for("health", lambda: self.command("status").returncode == 0)

        self.write("500,true")
        self.assertIn("account[C2] is in use", self.apply()["obstacles"][0])
        self.write("500,", "30,")
        self.cluster.file.write_text(NEEDS_A_STOP + FILE)
        self.assertEqual(self.apply("--stop")["result"], "in force")
        self.expect_after_a_fee(C1=97, C2=498, C3=29)
        self.command("stop")
        self.assertEqual(self.cluster.wait(), 0, self.cluster.log.read_text())
        for command in "verify", "replay":
            done = tagwarden(command, self.cluster.data)
            self.assertEqual(done.returncode, 0, done.stdout)

    def test_what_a_spare_misses_stays_on_record_through_a_change(self):
        self.expect_after_a_fee(C1=99)
        wait_for("a warning", lambda: "messages for the spare account[C" in self.cluster.log.read_text())
        self.write("500,")
        self.assertEqual(self.apply()["result"], "in force")
        self.expect_after_a_fee(C1=98, C2=499)
        self.cluster.file.write_text(NEEDS_A_STOP + FILE)
        self.assertEqual(self.apply("--stop")["result"], "in force")
        self.expect_after_a_fee(C1=97, C2=498)
        self.command("stop")
        self.assertEqual(self.cluster.wait(), 0, self.cluster.log.read_text())
        lines = tagwarden("history", self.cluster.data, "--kind=dropped").stdout.splitlines()
        records = [json.loads(line) for line in lines if line.startswith("{")]
        self.assertEqual({each["federate"]: each["as_spare"] for each in records},
                         {"account[C2]": 1, "account[C3]": 3})
        self.assertIn("dropped by spares", tagwarden("verify", self.cluster.data).stdout)


class BookedSpareTest(unittest.TestCase):
    def test_it_gets_what_falls_due_once_it_is_in_use(self):
        cluster = self.enterContext(cluster_of(FILE.replace("fees = {}", 'fees = { tags = "client" }')))
        (cluster.folder / "accounts.py").write_text(MODULE)
        table = cluster.folder / "customers.csv"
        table.write_text("number,deposit,spare\nC1,100,\nC2,500,true\n")
        client = self.enterContext(cluster.start("--verify"))
        with client.publisher() as office:
            fees = office.port("fees", int)
            fees.publish(1, tw.Tag(missed := max(client.now(), 0) + 500 * tw.ms))
            fees.publish(10, tw.Tag(client.now() + 540_000 * tw.ms))
        wait_for("the first fee's tag", lambda: client.now() > missed)
        table.write_text("number,deposit,spare\nC1,100,\nC2,500,\n")
        done = tagwarden("apply", cluster.file, "--timeout=60s", "--cluster", cluster.data / "cluster.toml")
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertTrue(client.stop().complete)
        self.assertEqual(cluster.wait(), 0, cluster.log.read_text())
        table.write_text("number,deposit,spare\nC1,100,\nC2,500,\nC3,0,\n")
        # The booking waits at each account, the former spare too.
        done = tagwarden("change", cluster.file, "--data", cluster.data)
        self.assertIn(" 2 messages for federates", done.stdout)


if __name__ == "__main__":
    unittest.main()
