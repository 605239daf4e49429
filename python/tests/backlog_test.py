"""Work from before an `apply` is done by the code of its time."""

import shutil
import tempfile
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
ONCE = "import multiprocessing\nmultiprocessing.set_start_method('spawn')"
SINK = """
class Printer(tw.Sink):
    line = tw.Input(int)

    @tw.on(line)
    def show(self, line):
        pass
"""


class BacklogTest(unittest.TestCase):
    def write(self, files):
        self.cluster.write(files)
        self.cluster.declare(*sorted(each.name for each in self.cluster.folder.iterdir() if each.name not in
                                     ("bill.py", "data", "federation.toml", "up.log")))

    def stop(self):
        """So short a timeout stops nothing if a busy host is slow to answer."""
        wait_for("the stop", lambda: self.cluster.command("stop", "--timeout", "1s").returncode == 0
                 or self.cluster.up.poll() is not None)
        self.cluster.wait()

    def deploy_while_a_carrier_is_silent(self, before, after, gone=None, file=FILE):
        """The nodes then start anew, so that they have nothing but their folders."""
        self.cluster = self.enterContext(cluster_of(file))
        self.write(before)
        with self.cluster.start() as client, client.publisher() as publisher:
            for tag in 1 * tw.ms, 2 * tw.ms:
                publisher.port("move[0]").publish(1, tag=tw.Tag(tag))
            wait_for("their tags to pass", lambda: client.now() > tag)
        if gone:
            shutil.rmtree(self.cluster.folder / gone)
        self.write(after)
        self.cluster.apply()
        self.stop()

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

    def expect_each_tariff(self, before, after, **more):
        self.deploy_while_a_carrier_is_silent(before, after, **more)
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

    def test_the_first_data_file_of_a_module(self):
        top = HERE + "CENTS = int((HERE / 'cents').read_text()) if (HERE / 'cents').exists() else 100"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS")}, {"cents": "250"})

    def test_a_folder_of_data_that_is_removed(self):
        top = HERE + "CENTS = 250 - sum(int(each.read_text()) for each in HERE.glob('off/*'))"
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=top, cents="CENTS"), "off/1": "100", "off/2": "50"}, {}, gone="off")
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

    def expect_each_tariff_by(self, top, cents, more="", **files):
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents=cents) + more, "cents": "100"}
                                | {f"{name}.py": text for name, text in files.items()}, {"cents": "250"})

    def test_files_that_can_import_without_a_statement(self):
        self.expect_each_tariff_by(f"import other\n{TARIFF}", "CENTS", other="import runpy")
        self.expect_each_tariff_by("import tariff", "tariff.CENTS", tariff=f"{TARIFF}\nimport runpy")

    def test_an_import_that_is_handed_the_data(self):
        self.expect_each_tariff_by(f"import tariff\n{TARIFF}\ntariff.CENTS = CENTS", "tariff.CENTS",
                                   tariff="")

    def test_a_module_with_a_sink(self):
        self.expect_each_tariff_by(TARIFF, "CENTS", SINK)

    def test_a_tariff_that_is_put_in_the_environment(self):
        self.expect_each_tariff_by(f"{TARIFF}\nimport os\nos.environ['CENTS'] = str(CENTS)",
                                   "int(os.getenv('CENTS'))")

    def test_a_tariff_that_a_handler_reads(self):
        self.expect_each_tariff_by("", "int(open('cents').read())")
        self.expect_each_tariff_by("def cents():\n    import rates\n    return rates.CENTS", "cents()",
                                   rates=TARIFF)

    def test_a_file_that_is_added_at_a_relative_path(self):
        top = "import os\nCENTS = int(open('cents').read()) if os.path.exists('cents') else 100"
        self.expect_each_tariff({"bill.py": MODULE.format(top=top, cents="CENTS")}, {"cents": "250"})

    def test_two_modules_that_call_one_cached_reader(self):
        top = "import rates\nCENTS = rates.cents()\n"
        self.expect_each_tariff(
            {"bill.py": MODULE.format(top=top, cents="CENTS"), "cents": "100",
             "quote.py": top + "import tagwarden\nclass Quote(tagwarden.Federate): pass",
             "rates.py": "import functools\ncents = functools.cache(lambda: int(open('cents').read()))"},
            {"cents": "250"}, file=FILE.replace('"bill.py"',
                                                '["quote.py", "bill.py"]\nfederate.quote.type = "Quote"'))

    def test_a_top_level_that_cannot_run_twice_in_a_process(self):
        self.expect_each_tariff_by(f"{TARIFF}\n{ONCE}", "CENTS")

    def test_such_a_module_takes_a_stop_that_adds_a_subscriber(self):
        self.deploy_while_a_carrier_is_silent({"bill.py": MODULE.format(top=ONCE, cents=100)}, {})
        self.cluster.start().close()
        self.cluster.file.write_text(FILE + 'subscriber.audit.from = "billing.total"\n'
                                     'retention.incident_quota = "128MiB"')
        self.cluster.apply("--stop")
        with self.cluster.connect() as client:
            self.expect_totals(client, [100, 200, 300])

    def test_such_a_module_is_restored_while_its_author_has_a_later_version(self):
        backup = self.enterContext(tempfile.TemporaryDirectory()) + "/daily"
        self.deploy_while_a_carrier_is_silent({"bill.py": MODULE.format(top=ONCE, cents=100)}, {})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 300])
        self.assertEqual(self.cluster.command("backup", backup).returncode, 0)
        self.cluster.crash()
        shutil.rmtree(self.cluster.data)
        restored = tagwarden("restore", backup, self.cluster.file, "--data", self.cluster.data)
        self.assertEqual(restored.returncode, 0, restored.stdout)
        self.write({"bill.py": MODULE.format(top=ONCE, cents=100) + "# A later release, which bills alike."})
        with self.cluster.start() as client:
            self.expect_totals(client, [100, 200, 300, 400])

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
            applied = self.cluster.command("apply", self.cluster.file, "--trial=0s")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [100, 200, 450])

    def test_a_module_with_a_sink_whose_code_is_edited_too(self):
        self.expect_each_tariff({"bill.py": MODULE.format(top=TARIFF, cents="CENTS") + SINK, "cents": "100"},
                                {"bill.py": MODULE.format(top=TARIFF, cents="+CENTS") + SINK, "cents": "250"})

    def test_a_longer_table_and_edited_code(self):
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

    def test_edited_code_and_data_beside_an_unchanged_import(self):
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
            applied = self.cluster.command("apply", self.cluster.file, "--trial=0s")
            self.assertEqual(applied.returncode, 0, applied.stdout)
            self.expect_totals(client, [100, 200, 700, 950])

    def test_so_does_code_with_a_sink(self):
        self.test_code_that_is_applied_again_reads_todays_data(SINK)

    def test_a_corrected_data_file_can_be_applied_to_the_backlog(self):
        self.deploy_while_a_carrier_is_silent(
            {"bill.py": MODULE.format(top=TARIFF, cents="CENTS"), "cents": "25000"}, {"cents": "250"})
        self.cluster.start().close()
        self.cluster.apply("--stop", "--apply-to-backlog=billing")
        with self.cluster.connect() as client:
            self.expect_totals(client, [250, 500, 750])

    def test_an_import_that_is_taken_from_sys_modules(self):
        self.expect_each_tariff(
            {"bill.py": MODULE.format(top="import sys, tariff", cents="sys.modules['tariff'].CENTS"),
             "tariff.py": "CENTS = 100"}, {"tariff.py": "CENTS = 250"})


if __name__ == "__main__":
    unittest.main()
