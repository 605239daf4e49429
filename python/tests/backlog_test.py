"""Work from before a start with other code is done by the code of its time."""

import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, tagwarden, wait_for

FILE = """
module = "bill.py"
ingress.move = { count = 2, tags = "client" }
federate.billing = { type = "Billing", complete = true }
connect = [{ from = "move", to = "billing.moves" }]
subscriber.books.from = "billing.total"
"""
MODULE = """
import tagwarden as tw
{top}

class Billing(tw.Federate):
    moves = tw.WideInput(int)
    total = tw.Output(int)
    state: int

    def initial(self):
        return 0

    @tw.on(moves, writes=[total])
    def bill(self, moves):
        self.state += moves * {cents}
        self.total.set(self.state)
"""


class BacklogTest(unittest.TestCase):
    def write(self, files):
        for name, text in files.items():
            (self.cluster.folder / name).parent.mkdir(exist_ok=True)
            (self.cluster.folder / name).write_text(text)

    def command(self, *words):
        return tagwarden(*words, "--cluster", self.cluster.data / "cluster.toml")

    def stop(self):
        self.command("stop", "--timeout", "1s")
        self.cluster.wait()

    def deploy_while_a_carrier_is_silent(self, before, after):
        self.cluster = self.enterContext(cluster_of(FILE))
        self.write(before)
        with self.cluster.start() as client, client.publisher() as publisher:
            for tag in 1 * tw.ms, 2 * tw.ms:
                publisher.port("move[0]").publish(1, tag=tw.Tag(tag))
            wait_for("their tags to pass", lambda: client.now() > tag)
        self.stop()
        self.write(after)

    def expect_totals(self, client, totals):
        with client.publisher() as publisher:
            now = client.now() + 10 * tw.ms
            publisher.port("move[0]").publish(1, tag=tw.Tag(now))
            publisher.port("move[1]").advance(tw.Tag(now + 1))
        with client.subscribe(durable="books") as books:
            self.assertEqual([each.value for each in first(books, 3)], totals)

    def test_an_edited_module(self):
        self.deploy_while_a_carrier_is_silent({"bill.py": MODULE.format(top="", cents=100)},
                                              {"bill.py": MODULE.format(top="", cents=250)})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 450])
        self.stop()
        replayed = tagwarden("replay", self.cluster.data)
        self.assertEqual(replayed.returncode, 0, replayed.stdout)

    def test_an_edited_file_that_it_imports(self):
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top="import prices.rules", cents="prices.rules.cents()"),
             "prices/__init__.py": "from . import rules",
             "prices/rules.py": "import tariff\ndef cents():\n    from tariff import CENTS\n    return CENTS",
             "tariff.py": "CENTS = 100"}, {"tariff.py": "CENTS = 250"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 450])

    def test_versions_that_cannot_be_kept_apart_wait_for_an_operator(self):
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top="import sys, tariff", cents="sys.modules['tariff'].CENTS"),
             "tariff.py": "CENTS = 100"}, {"tariff.py": "CENTS = 250"})
        with self.cluster.start() as client, client.publisher() as publisher:
            publisher.port("move[1]").advance(tw.Tag(3 * tw.ms))
        wait_for("the refusal", lambda: "LACKS THE CODE" in self.command("status").stdout)
        self.stop()
        self.write({"tariff.py": "CENTS = 100"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 300])


if __name__ == "__main__":
    unittest.main()
