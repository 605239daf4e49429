"""Which of a Python module's data files bill each move, through `apply`, restarts and new disks."""

import unittest

import deployments_test as deployments


class DataFileTest(deployments.DeploymentTest):
    """A bill is 100 times the version of the code, and the price in a file beside it."""

    def files(self, version=1, price=5, place="new", **more):
        file = super().files(version=version, place=place, **more)
        books = file.with_name("books.py")
        source = books.read_text().replace("class Brake", "class _Brake")
        books.write_text(source.replace("self.params.price", "rates.PRICE"))
        file.with_name("rates.py").write_text(
            "import pathlib\nPRICE = int(max(pathlib.Path(__file__).parent.glob('*.price')).read_text())")
        file.with_name("1.price").write_text(str(price))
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
        self.park()
        self.assertEqual(self.bills(2), [105, 107])

    def test_other_data_on_a_host_does_not_bring_back_a_replaced_program(self):
        self.begin()
        self.apply(version=2, price=7)
        (self.folder / "2.price").write_text("9")
        self.assertIn("is not used", self.call("restart").stderr)
        self.move()
        self.assertEqual(self.bills(1), [207])

    def test_nor_does_it_after_a_stop(self):
        self.begin()
        self.apply("--stop", version=2, price=7, guards=3)
        (self.folder / "2.price").write_text("9")
        self.restart_each()
        self.move()
        self.assertEqual(self.bills(1), [207])

    def test_a_restart_gives_the_applied_program_new_data(self):
        self.begin()
        self.apply(version=2, price=7, place=".")
        (self.folder / "2.price").write_text("9")
        self.ask("restart")
        self.move()
        self.assertEqual(self.bills(1), [209])


if __name__ == "__main__":
    unittest.main()
