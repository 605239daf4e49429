"""Which of a Python module's data files bill each move, through `apply`, restarts and new disks."""

import unittest

import deployments_test as deployments
from rig import eventually

SINKS = """
import os
import tagwarden as tw
{top}

class Printer(tw.Sink):
    charge = tw.Input(int)

    @tw.on(charge)
    def put(self, charge):
        {late}
        with open("{out}.draft", "w") as file:
            file.write(str(rates.PRICE))
        os.rename("{out}.draft", "{out}")
"""


class DataFileTest(deployments.DeploymentTest):
    """A bill is 100 times the version of the code, and the price in a file beside it."""

    def files(self, version=1, price=5, place="new", **more):
        file = super().files(version=version, place=place, **more)
        books = file.with_name("books.py")
        books.write_text(books.read_text().replace("self.params.price", "rates.PRICE"))
        file.with_name("rates.py").write_text(
            "import pathlib\nPRICE = int(max(pathlib.Path(__file__).parent.glob('*.price')).read_text())")
        file.with_name("1.price").write_text(str(price))
        file.write_text(file.read_text().replace('"rates.py"', '"rates.py", "*.price"'))
        return file

    def restart_each(self):
        for node in self.nodes:
            self.kill(node)
            self.run_nodes([node])

    def test_applied_data_outlasts_restarts_and_every_disk(self):
        self.begin(parked=False, price=3)
        self.move()
        self.apply(price=5, place=".")
        self.move()
        self.apply(version=2, price=7, place=".")
        self.move()
        self.restart_each()
        self.replace_every_disk()
        self.park()
        self.assertEqual(self.bills(3), [103, 105, 207])

    def test_a_restored_backlog_keeps_its_data(self):
        self.begin(parked=False)
        self.move()
        self.files(price=7, place=".")
        self.restore(self.files())
        self.move()
        self.apply(price=7, place=".")
        self.move()
        self.park()
        self.assertEqual(self.bills(3), [105, 105, 107])

    def test_other_data_on_a_host_does_not_bring_back_a_replaced_program(self):
        self.begin()
        self.apply(version=2, price=7)
        (self.folder / "2.price").write_text("9")
        self.ask("restart")
        self.move()
        self.assertEqual(self.bills(1), [207])

    def test_nor_does_it_after_a_stop(self):
        self.begin()
        self.apply("--stop", version=2, price=7, guards=3)
        (self.folder / "2.price").write_text("9")
        self.restart_each()
        self.move()
        self.assertEqual(self.bills(1), [207])

    def test_only_an_apply_gives_the_applied_program_new_data(self):
        self.begin()
        self.apply(version=2, price=7, place=".")
        (self.folder / "2.price").write_text("9")
        self.ask("restart")
        self.move()
        self.apply(version=2, price=7, place=".")
        self.move()
        self.assertEqual(self.bills(2), [207, 209])

    def share_rates(self, modules, top="import rates", late="", late_in_books=""):
        """A stop brings the price 7 to hosts that have 5. The sink prints what it finds."""
        def files(**options):
            file = self.files(more=deployments.PRINTING.replace("params.fee = %d", ""), **options)
            file.write_text(file.read_text().replace('"books.py"', str(modules)))
            file.with_name("sinks.py").write_text(SINKS.format(top=top, late=late, out=printed))
            books = file.with_name("books.py")
            books.write_text(books.read_text().replace("time.sleep(max(move, 0))", late_in_books))
            return file

        printed = self.folder / "printed"
        files(place=".")
        self.plan_nodes(3)
        self.run_nodes(range(3))
        self.park()
        self.ask("apply", files(price=7, guards=3), "--stop", "--timeout=1h")
        self.await_copies()
        self.move()
        self.assertEqual(self.bills(1), [107])
        eventually("the delivery", printed.exists)
        self.assertEqual(printed.read_text(), "7")

    def test_a_sink_gets_the_applied_data_of_a_file_that_it_shares(self):
        self.share_rates(["books.py", "sinks.py"], late_in_books="import rates")

    def test_also_if_its_module_comes_first(self):
        self.share_rates(["sinks.py", "books.py"], late_in_books="import rates")

    def test_also_if_only_its_handler_imports_that_file(self):
        self.share_rates(["sinks.py", "books.py"], top="", late="import rates")

    def test_also_if_the_handlers_of_both_import_it(self):
        self.share_rates(["books.py", "sinks.py"], late="import rates", late_in_books="import rates")


if __name__ == "__main__":
    unittest.main()
