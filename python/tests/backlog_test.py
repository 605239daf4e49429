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
TARIFF = "import pathlib\nCENTS = int(pathlib.Path(__file__).with_name('cents').read_text().split()[0])"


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
            self.assertEqual([each.value for each in first(books, len(totals))], totals)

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

    def test_a_longer_table_does_not_halt_files_that_cannot_be_kept_apart(self):
        for more in "import pickle", "def later():\n    import other":
            with self.subTest(more):
                self.deploy_while_a_carrier_is_silent(
                    {"bill.py": MODULE.format(top="import tariff", cents="tariff.CENTS"),
                     "tariff.py": f"{TARIFF}\n{more}", "other.py": "", "cents": "100"},
                    {"bill.py": MODULE.format(top="import tariff", cents="2 * tariff.CENTS"),
                     "cents": "100 900"})
                with self.cluster.start() as client:
                    self.expect_totals(client, [100, 200, 400])
                self.stop()

    def test_a_module_that_shares_its_files_keeps_the_data_that_it_read_itself(self):
        top = f"import other, pickle\n{TARIFF}"
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=top, cents="CENTS"), "other.py": "", "cents": "100"},
            {"bill.py": MODULE.format(top=top, cents="2 * CENTS"), "cents": "250"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 700])

    def test_code_that_is_applied_again_reads_todays_data(self):
        earlier = {"bill.py": MODULE.format(top=TARIFF, cents="CENTS")}
        later = {"bill.py": MODULE.format(top=TARIFF, cents="2 * CENTS")}
        self.deploy_while_a_carrier_is_silent(earlier | {"cents": "100"}, later | {"cents": "250"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 700])
            self.write(earlier)
            applied = self.command("apply", self.cluster.file, "--trial=1s")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [100, 200, 700, 950])

    def test_a_corrected_data_file_can_be_applied_to_the_backlog(self):
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=TARIFF, cents="CENTS"), "cents": "25000"}, {"cents": "250"})
        with self.cluster.start() as client:
            applied = self.command("apply", self.cluster.file, "--apply-to-backlog=billing")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [250, 500, 750])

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
