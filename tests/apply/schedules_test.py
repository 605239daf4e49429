"""Backlogs keep their release through trials, failovers and mends, on real nodes."""

import json
import time
import unittest

import deployments_test as deployments
from rig import TAGWARDEN, eventually

METER = """
module = "books.py"
files = ["rates.py"]
federate.meter = { type = "Guard", pin = "node2" }
federate.others = { type = "Guard", count = 4, pin = "node0" }
subscriber.charges.from = "meter.out"
"""

DISPLAY = """
class Display(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    charge = tw.Input(int)

    @tw.on(tick)
    def blink(self) -> None:
        pass

    @tw.on(charge)
    def show(self, charge: int) -> None:
        pass

    @tw.on_tardy(charge)
    def show_late(self, charge) -> None:
        pass

class Guard("""

DISPLAYING = """
[[connect]]
from = "ledger.charge"
to = "display"
[federate.display]
type = "Display"
maxwait = "100ms"
"""

SIGN = """
import tagwarden as tw

class Sign(tw.Sink):
    charge = tw.Input(int)

    @tw.on(charge)
    def show(self, charge: tw.Delivery[int]) -> None:
        print(charge.value + %d)

    def fail_safe(self) -> None:
        pass
"""

SIGNING = """
[[connect]]
from = "ledger.charge"
to = "sign"
[federate.sign]
type = "Sign"
pin = "node0"
command_period = "1h"
deadline = "1h"
"""


class ScheduleTest(deployments.DeploymentTest):
    def start_apply(self, file, *options):
        """Returns once its first trial has begun."""
        apply = self.start(TAGWARDEN, "apply", file, "--cluster", self.cluster, *options)
        eventually("the trial", lambda: "watching" in apply.log.read_text())
        return apply

    def now(self):
        return eventually("the time", lambda: max(shard.get("now_ns") or 0 for shard in self.shards()))

    def test_a_shard_that_is_down_as_a_trial_fails_runs_no_later_tag_with_that_code(self):
        for place, version in (".", 1), ("new", -1):
            (file := self.files(version=version, place=place)).write_text(METER)
        self.begin_with(file)
        apply = self.start_apply(file, "--trial=4s", "--json")
        eventually("its first step", lambda: self.tail(1, "meter.out") == [-1])
        self.kill(2)
        self.assertEqual(apply.wait(90), 2)
        self.assertIn('"went back"', apply.log.read_text())
        ended = self.now()
        time.sleep(3)
        self.run_nodes([2])
        back = self.now()
        reader = self.start(TAGWARDEN, "tail", "--durable=charges", "--cluster", self.cluster)

        def ticks():
            lines = [json.loads(line) for line in reader.log.read_text().split("\n")[:-1] if line[0] == "{"]
            return {line["tag"]["time_ns"]: line["value"] for line in lines}

        eventually("the ticks of the outage", lambda: max(ticks(), default=0) > back)
        self.assertEqual({value for tag, value in ticks().items() if tag > ended}, {1})

    def test_a_power_cut_in_a_trial_leaves_a_backlog_outside_billing_its_code(self):
        def files(**edits):
            file = self.files(**edits)
            file.write_text(file.read_text().replace("complete = true, ", ""))
            return file

        self.begin_with(files(place="."))
        self.move()
        self.apply_live(files(version=2))
        self.move()
        apply = self.start_apply(files(version=3, price=7), "--trial=20s")
        eventually("its first step", lambda: self.tail(1, "guard[0].out") == [3])
        apply.kill()
        for node in self.nodes:
            self.kill(node)
        self.run_nodes(self.nodes)
        self.apply_live(files(version=2))
        self.park()
        self.assertEqual(self.bills(2), [105, 205])

    def test_a_release_during_a_passing_trouble_takes_no_later_code_for_a_fix(self):
        trouble = self.folder / "trouble"

        def files(version=1, **edits):
            check = f"import os; assert {version} > 1 or not os.path.exists('{trouble}')"
            return self.edited(f"assert move >= -{version}", check, version=version, **edits)

        self.begin_with(files(place="."))
        self.move()
        for version in 2, 3:
            self.apply_live(files(version, price=9))
            self.move()
        trouble.touch()
        self.park_and_await_the_quarantine()
        self.ask("release", "ledger", "--timeout=1min", code=1)
        trouble.unlink()
        self.ask("release", "ledger", "--timeout=1min")
        self.assertEqual(self.bills(3), [105, 209, 309])

    def test_a_move_that_meets_a_bug_keeps_the_tax_that_the_fixing_release_has_moved(self):
        self.begin_with(self.with_invoice(complete=False, price=20, place="."))
        release = self.with_invoice(complete=False, price=0, fee=20)
        books = release.with_name("books.py")
        books.write_text(books.read_text().replace("assert move >= -1", "pass"))
        self.apply_live(release)
        self.ask("publish", lines=[{"port": "vehicle", "value": -2, "tag": "1ms"}])
        self.park_and_await_the_quarantine()
        self.ask("release", "ledger", "--timeout=1min", code=1)
        self.assertIn("has come before", self.call("mend", release, "ledger").stderr)
        correction = self.with_invoice(complete=False, price=20)
        books.write_text(books.read_text().replace("assert move >= -1", "assert move >= -2"))
        mended = json.loads(self.ask("mend", correction, "ledger", "--json", "--timeout=1min"))
        self.assertEqual(mended["released"], ["ledger"])
        self.assertEqual([(span["edits"][0]["setting"], span["kept"]) for span in mended["spans"]],
                         [("code", [])])
        self.move()
        self.assertEqual(self.tail(2, "invoice.bill", "--from-start"), [120, 120])
        self.assertEqual(self.told("status")["mended"], ["ledger"])
        self.apply_live(self.with_invoice(complete=False, version=2))
        self.assertEqual(self.told("status")["mended"], [])

    def test_a_charge_that_moves_into_the_code_of_a_sink_is_made_once(self):
        def files(in_ledger, in_sink, place):
            printer = deployments.PRINTER.replace("self.params.fee", str(in_sink))
            file = self.edited("class Guard(", printer, more=deployments.PRINTING % 0, place=place)
            books = file.with_name("books.py")
            books.write_text(books.read_text().replace("self.params.price", str(in_ledger)))
            return file

        self.begin_with(files(20, 0, "."))
        self.apply_live(files(0, 20, "new"))
        self.await_copies()
        self.move()
        self.send_an_early_move()
        self.assertEqual(self.printed(2), [120, 120])

    def test_billing_and_a_reader_that_may_time_it_out_are_not_altered_together(self):
        self.begin_with(self.edited("class Guard(", DISPLAY, more=DISPLAYING, place="."))
        self.park()
        release = self.edited("class Guard(", DISPLAY, more=DISPLAYING, version=2)
        self.assertIn("alters both billing and display", self.apply_live(release, code=2))
        self.move()
        self.assertEqual(self.bills(1), [105])
        self.apply_live(release, "--stop")
        self.move()
        self.assertEqual(self.tail(2, "--durable=bills"), [105, 205])

    def test_billing_is_not_altered_while_its_device_awaits_a_restart(self):
        def files(price, fee, place):
            file = self.files(price=price, more=SIGNING, place=place)
            file.with_name("sign.py").write_text(SIGN % fee)
            file.write_text(file.read_text().replace('"books.py"', '["books.py", "sign.py"]'))
            return file

        self.begin_with(files(5, 0, "."))
        self.park()
        self.apply_live(files(5, 2, "second"))
        release = files(3, 2, "third")
        self.assertIn("Run `tagwarden restart` first", self.apply_live(release, code=2))
        self.move()
        self.assertEqual(self.bills(1), [105])

    def test_a_late_move_gets_the_fix_that_a_stop_brought_at_the_earlier_price(self):
        self.begin(parked=False)
        self.apply("--stop", version=2, price=7, guards=3)
        self.await_copies()
        self.ask("publish", lines=[{"port": "vehicle", "value": -2, "tag": "1ms"}])
        self.move()
        self.park_and_await_the_quarantine()
        self.ask("release", "ledger", "--timeout=1min", code=1)
        self.mend("--reuse", version=2)
        self.assertEqual(self.bills(2), [205, 207])

    def test_apply_tells_of_billing_that_fails_and_takes_nothing_back(self):
        self.begin()
        self.feed_the_gate()
        release = self.edited("assert move >= -2", "assert move > 0", version=2)
        said = json.loads(self.ask("apply", release, "--json", "--trial=5s", "--timeout=1min", code=2))
        self.assertEqual(said["result"], "not running")
        self.assertIn("ledger is in quarantine", said["obstacles"][0])
        self.assertEqual(self.tail(1, "guard[0].out"), [2])
        self.assertIn("has come before", self.call("mend", self.files(), "ledger").stderr)
        self.mend(version=2)
        self.assertEqual(self.tail(1, "ledger.charge"), [205])

    def test_mend_refuses_what_is_not_stuck_or_does_not_fit_and_tells_of_a_failure(self):
        def mend(file):
            done = self.call("mend", file, "ledger", "--timeout=1min")
            self.assertEqual(done.returncode, 1, done.stdout + done.stderr)
            return done.stderr

        self.begin()
        self.assertIn("ledger is not stuck", mend(self.files(version=3)))
        self.move(-3)
        self.await_the_quarantine()
        self.assertIn("does not fit", mend(self.edited(*deployments.ANOTHER_FIELD, version=3)))
        self.assertIn("ledger has the file's code already", mend(self.files()))
        self.assertIn("ledger is stuck again", mend(self.files(version=2)))
        self.mend(version=3)
        self.assertEqual(self.bills(1), [305])

    def test_one_mend_is_not_for_federates_that_are_stuck_in_two_releases(self):
        second = ('[federate.second]\ntype = "Ledger"\ncomplete = true\n[ingress.side]\n'
                  '[[connect]]\nfrom = "side.out"\nto = "second.moves"\n')
        self.begin(more=second)
        self.move(-3)
        self.apply(version=2, more=second)
        self.ask("publish", "side", lines=[-3])
        eventually("both", lambda: self.call("status").stdout.count("QUARANTINED") == 2)
        refusal = self.call("mend", self.files(version=3, more=second), "*", "--timeout=1min")
        self.assertIn("corrects its own release", refusal.stderr)
        self.assertEqual(self.told("status")["mended"], [])

    def test_a_failing_sink_is_mended_with_params(self):
        def files(fee, place):
            printer = deployments.PRINTER.replace("with open", "assert self.params.fee\n        with open")
            return self.edited("class Guard(", printer, more=deployments.PRINTING % fee, place=place)

        self.begin_with(files(0, "."))
        self.park()
        self.move()
        eventually("the advice", lambda: "tagwarden mend FILE 'printer'" in self.call("status").stdout)
        self.ask("mend", files(1, "new"), "printer", "--with-params", "--timeout=1min")
        self.assertEqual(self.printed(1), [106])


if __name__ == "__main__":
    unittest.main()
