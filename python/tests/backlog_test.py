"""Work from before a start with other code is done by the code of its time."""

import shutil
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
HERE = "import os, pathlib\nHERE = pathlib.Path(__file__).resolve().parent\n"
SINK = """
class Printer(tw.Sink):
    line = tw.Input(int)

    @tw.on(line)
    def show(self, line):
        pass
"""


class BacklogTest(unittest.TestCase):
    def write(self, files):
        for name, text in files.items():
            (self.cluster.folder / name).parent.mkdir(parents=True, exist_ok=True)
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

    def expect_each_tariff(self, before, after):
        self.deploy_while_a_carrier_is_silent(before, after)
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 450])
        self.stop()

    def test_an_edited_data_file(self):
        self.expect_each_tariff({"bill.py": MODULE.format(top=TARIFF, cents="CENTS"), "cents": "100"},
                                {"cents": "250"})
        replayed = tagwarden("replay", self.cluster.data)
        self.assertEqual(replayed.returncode, 0, replayed.stdout)

    def test_a_data_file_that_is_added_to_a_folder(self):
        top = HERE + "CENTS = int((HERE / 't' / max(os.listdir(HERE / 't'))).read_text())"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS"), "t/1": "7", "t/2": "100"},
                                {"t/3": "9", "t/4": "250"})

    def test_a_folder_of_data_that_is_added(self):
        for read in "int(file.read_text())", "int(file.read_text()) if file.exists() else 0":
            top = HERE + f"file = max((HERE / 't').iterdir()) / 'cents'\nCENTS = {read}"
            with self.subTest(read):
                self.expect_each_tariff(
                    {"bill.py": MODULE.format(top=top, cents="CENTS"), "t/1/cents": "100"},
                    {"t/2/cents": "9", "t/3/cents": "250"})

    def test_an_added_file_that_an_import_finds(self):
        resource = "from importlib import resources\nHERE = resources.files(__name__)\n"
        for place in HERE, resource:
            reader = place + "CENTS = int(max((HERE / 't').iterdir()).read_text())"
            with self.subTest(place):
                self.expect_each_tariff({"bill.py": MODULE.format(top="import tariff", cents="tariff.CENTS"),
                                         "tariff/__init__.py": reader, "tariff/t/1": "100"},
                                        {"tariff/t/2": "250"})

    def test_earlier_code_leaves_the_cache_of_its_host_alone(self):
        for save in "CACHE.write_text(CENTS)", "(x := HERE / 'x').write_text(CENTS); x.replace(CACHE)":
            top = HERE + ("CACHE = HERE / 'cache'\nif not CACHE.exists():\n"
                          "    CENTS = (HERE / 'cents').read_text()\n"
                          f"    if (HERE / 'caching').exists(): {save}\n"
                          "else:\n    CENTS = CACHE.read_text()")
            with self.subTest(save):
                self.deploy_while_a_carrier_is_silent(
                    {"bill.py": MODULE.format(top=top, cents="int(CENTS)"), "cents": "100"}, {"cents": "250"})
                self.write({"cache": "250", "caching": ""})
                with self.cluster.start() as client:
                    self.expect_totals(client, [100, 200, 450])
                self.stop()
                self.assertEqual((self.cluster.folder / "cache").read_text(), "250")

    def test_the_first_data_file_of_a_module(self):
        top = HERE + "CENTS = int((HERE / 'cents').read_text()) if (HERE / 'cents').exists() else 100"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS")}, {"cents": "250"})

    def test_a_folder_of_data_that_is_removed(self):
        top = HERE + "CENTS = 250 - sum(int(each.read_text()) for each in HERE.glob('off/*'))"
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=top, cents="CENTS"), "off/1": "100", "off/2": "50"}, {})
        shutil.rmtree(self.cluster.folder / "off")
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 450])

    def test_data_that_an_imported_file_reads_in_the_usual_ways(self):
        pickled = "import pickle\nclass Rate: pass\nassert type(pickle.loads(pickle.dumps(Rate()))) is Rate"
        resource = ("from importlib import resources\n"
                    "CENTS = int((resources.files(__name__) / 'cents').read_text())")
        for reader in f"{TARIFF}\n{pickled}", resource:
            with self.subTest(reader):
                self.expect_each_tariff({"bill.py": MODULE.format(top="import tariff", cents="tariff.CENTS"),
                                         "tariff/__init__.py": reader, "tariff/cents": "100"},
                                        {"tariff/cents": "250"})

    def test_files_that_cannot_be_kept_apart_are_shared_if_they_read_no_data(self):
        self.expect_each_tariff({"bill.py": MODULE.format(top=f"import other\n{TARIFF}", cents="CENTS"),
                                 "other.py": "import runpy", "cents": "100"}, {"cents": "250"})

    def test_if_they_do_the_backlog_waits_for_an_operator(self, top="", tariff=TARIFF):
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=f"import tariff\n{TARIFF}\n{top}", cents="tariff.CENTS"),
             "tariff.py": f"{tariff}\nimport runpy", "cents": "100"}, {"cents": "250"})
        with self.cluster.start() as client, client.publisher() as publisher:
            publisher.port("move[1]").advance(tw.Tag(3 * tw.ms))
        wait_for("the refusal", lambda: "LACKS THE CODE" in self.command("status").stdout)
        self.stop()
        self.write({"cents": "100"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 300])

    def test_and_so_it_does_if_they_are_handed_data(self):
        self.test_if_they_do_the_backlog_waits_for_an_operator(top="tariff.CENTS = CENTS", tariff="")

    def test_data_that_is_read_by_a_package_which_keeps_open(self):
        top = HERE + "import sys\nCENTS = int(vars(sys).setdefault('kept', open)(HERE / 'cents').read())"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS"), "cents": "100"},
                                {"cents": "250"})

    def test_a_replay_finds_data_by_a_pattern(self):
        top = HERE + "CENTS = int(max(HERE.glob('cents*')).read_text())"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS"), "cents": "100"},
                                {"cents": "250"})
        replayed = tagwarden("replay", self.cluster.data)
        self.assertEqual(replayed.returncode, 0, replayed.stdout)
        self.assertNotIn("Traceback", replayed.stdout)

    def test_code_that_is_applied_again_leaves_its_backlog_the_data_that_it_had(self):
        earlier = {"bill.py": MODULE.format(top=TARIFF, cents="CENTS")}
        later = {"bill.py": MODULE.format(top=TARIFF, cents="2 * CENTS")}
        self.deploy_while_a_carrier_is_silent(earlier | {"cents": "100"}, later | {"cents": "250"})
        with self.cluster.start() as client:
            self.write(earlier)
            applied = self.command("apply", self.cluster.file, "--trial=1s")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [100, 200, 450])

    def test_what_a_module_with_a_sink_reads_stays_on_its_host(self):
        self.expect_each_tariff({"bill.py": MODULE.format(top=TARIFF, cents="CENTS") + SINK, "cents": "100"},
                                {"bill.py": MODULE.format(top=TARIFF, cents="+CENTS") + SINK, "cents": "250"})
        self.assertEqual({each.parent.name for each in self.cluster.data.glob("*/code/*/*/cents")}, {"read"})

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

    def test_code_that_is_applied_again_reads_todays_data(self, more=""):
        earlier = {"bill.py": MODULE.format(top=TARIFF, cents="CENTS") + more}
        later = {"bill.py": MODULE.format(top=TARIFF, cents="2 * CENTS") + more}
        self.deploy_while_a_carrier_is_silent(earlier | {"cents": "100"}, later | {"cents": "250"})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 700])
            self.write(earlier)
            applied = self.command("apply", self.cluster.file, "--trial=1s")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [100, 200, 700, 950])

    def test_so_does_code_with_a_sink(self):
        self.test_code_that_is_applied_again_reads_todays_data(SINK)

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
