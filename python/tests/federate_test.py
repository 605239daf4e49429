import json
import subprocess
import sys
import time
import unittest

import tagwarden as tw
from federates import Charge
from local_cluster import HERE, MODULES, PATIENCE, cluster_of, first, tagwarden, wait_for

ON = "tw.on(Described.ask, writes=[Described.out])"
DESCRIPTORS = [order for each in ("Bound", "functools.partialmethod", "functools.singledispatchmethod")
               for order in ((ON, each), (each, ON))]
WRAPPED = """
import functools
import tagwarden as tw

class Timed:
    def __init__(self, method):
        functools.update_wrapper(self, method)

    def __call__(self, *arguments):
        return self.__wrapped__(*arguments)

    def __get__(self, instance, owner=None):
        return self if instance is None else functools.partial(self, instance)

class Sound(tw.Federate):
    tick = tw.Timer()
    out = tw.Output(int)

    @tw.on(tick, writes=[out])
    @Timed
    def count(self):
        self.out.set(7)

class Settings(dict):
    __getattr__ = dict.__getitem__

    def __call__(self):
        pass

class Bound:
    def __init__(self, method):
        functools.update_wrapper(self, method)

    def __get__(self, instance, owner=None):
        return self.__wrapped__.__get__(instance, owner)

class Described(tw.Federate):
    ask = tw.Input(int)
    out = tw.Output(int)
    settings = Settings()

    @tw.on(ask, writes=[out])
    def plain(self, units):
        self.out.set(units)

    helper = functools.partialmethod(plain, 0)

""" + "".join(f"""
class Described{number}(Described):
    plain = None

    @{outer}
    @{inner}
    def book(self, units):
        self.out.set(units + {number})
""" for number, (outer, inner) in enumerate(DESCRIPTORS, 1)) + """
class Hidden(Sound):
    @Timed
    async def count(self):
        self.out.set(7)
"""


def values(subscription, count):
    return [message.value for message in first(subscription, count)]


class FederateTest(unittest.TestCase):
    def start(self, federation, *options):
        self.cluster = self.enterContext(cluster_of(federation))
        self.client = self.enterContext(self.cluster.start(*options))

    def test_timers_actions_params_and_replies(self):
        self.start(MODULES + """
            federate.asker.type = "Asker"
            federate.answerer = { type = "Answerer", count = 3, params.factor = 5 }
            connect = [{ from = "asker.questions", to = "answerer.question" },
                       { from = "answerer.answer", to = "asker.answers" }]""")
        self.assertEqual(values(self.client.subscribe("asker.result", from_start=True), 1),
                         ["[50, None, 60] 2 True 3000000"])

    def test_a_tardy_handler_reads_the_state_and_may_not_change_it(self):
        self.start(MODULES + """
            ingress.meter.tags = "client"
            federate.clerk = { type = "Impatient", maxwait = "10ms" }
            connect = [{ from = "meter", to = "clerk.charge" }]""")
        lines = self.client.subscribe("clerk.line", from_start=True)
        self.assertEqual(values(lines, 1), ["timed out: True"])
        meter = self.client.publisher().port("meter", Charge)
        meter.publish(Charge(0, "late"), tw.Tag(7))
        self.assertEqual(values(lines, 1), ["late for 7 after 1"])
        meter.publish(Charge(1), tw.Tag(8))
        self.assertIn("Impatient.note changed the state", self.cluster.quarantined(self.client)["clerk"])

    def test_kills_change_no_output_and_the_history_replays(self):
        charges = [Charge(n, f"note {n * 7 % 11}") for n in range(300)]
        federation = MODULES + """
            ingress.gate = {}
            federate.tally.type = "Tally"
            subscriber.lines.from = "tally.line"
            connect = [{ from = "gate", to = "tally.charge" }]"""
        self.start(federation)
        with self.client.publisher() as publisher:
            publisher.port("gate").publish_many(charges)
        undisturbed = values(self.client.subscribe(durable="lines"), 300)

        self.start(federation, "--nodes=3")
        got = []
        for part in range(3):
            with self.client.publisher() as publisher, self.client.subscribe(durable="lines") as lines:
                gate = publisher.port("gate")
                gate.publish_many(charges[part * 100:][:50])
                got += values(lines, 50)
                if part == 1:
                    self.cluster.kill(self.cluster.python_leader(self.client))
                else:
                    time.sleep(1.2)  # For a snapshot.
                gate.publish_many(charges[part * 100 + 50:][:50])
                got += values(lines, 50)
                lines.acknowledge()
            if part == 0:
                self.cluster.crash()
                self.client = self.cluster.start()
                wait_for("health", lambda: self.client.status()["healthy"])
        self.assertEqual(got, undisturbed)
        self.cluster.crash()
        for check in ["verify"], ["replay", "--module", HERE / "federates.py"]:
            done = tagwarden(*check, self.cluster.data)
            self.assertEqual(done.returncode, 0, done.stdout)
        self.assertIn("0 of 1 federates differ", done.stdout)
        last = json.loads(tagwarden("history", self.cluster.data, "--kind=decision").stdout.splitlines()[-1])
        self.assertEqual(last["wrote"], {"line": got[-1]})
        self.assertEqual(last["state"]["by_note"][charges[-1].note][-1], charges[-1].amount)

    def test_new_code_migrates_the_state(self):
        code = """
from dataclasses import dataclass
import tagwarden as tw
@dataclass
class Old:
    total: int = 0
class Sum(tw.Federate):
    state: Old
    number = tw.Input(int)
    text = tw.Output(str)
    @tw.on(number, writes=[text])
    def add(self, number):
        self.state.total += number
        self.text.set(repr(self.state))
"""
        self.cluster = self.enterContext(cluster_of("""
            module = "sum.py"
            ingress.gate = {}
            federate.sum.type = "Sum"
            connect = [{ from = "gate", to = "sum.number" }]"""))
        newer = code.replace("class Sum",
                             "@dataclass\nclass New:\n    was: int = 0\n    total: int = 0\nclass Sum")
        newer = newer.replace("state: Old", """state: New
    state_version = 2
    def migrate(self, version, saved):
        return New(was=saved.read(Old).total * version)""")
        for text, expected in (code, "Old(total=5)"), (newer, "New(was=5, total=5)"):
            (self.cluster.folder / "sum.py").write_text(text)
            if text is newer:
                done = tagwarden("change", self.cluster.file, "--data", self.cluster.data)
                self.assertEqual(done.returncode, 0, done.stdout)
            with self.cluster.start() as client, client.publisher() as publisher:
                texts = client.subscribe("sum")
                publisher.port("gate").publish(5)
                self.assertEqual(values(texts, 1), [expected])
                self.assertTrue(client.stop().complete)
            self.cluster.wait()

    def test_a_sink_and_its_fail_safe(self):
        self.start(MODULES + """
            ingress.gate = {}
            connect = [{ from = "gate", to = "scribe.count" }]
            [federate.scribe]
            type = "Scribe"
            params.file = "FOLDER/lines"
            pin = "node0"
            deadline = "50ms"
            command_period = "10ms"
            """)
        file = self.cluster.folder / "lines"
        wait_for("the fail-safe", lambda: file.read_text() == "fail-safe\n")
        with self.client.publisher() as publisher:
            publisher.port("gate").publish(7)
        wait_for("the delivery", lambda: "@" in file.read_text())
        lapses = file.read_text().count("fail-safe")
        self.client.stop()
        self.assertEqual(self.cluster.wait(), 0)
        self.assertRegex(file.read_text(), r"\nscribe.count\[0\]@\d+\+\d+ 7 worker 2\n")
        self.assertGreater(file.read_text().count("fail-safe"), lapses)

    def test_the_example(self):
        example = HERE.parent.parent / "examples/python"
        federation = (example / "federation.toml").read_text()
        self.start(federation.replace('"gatehouse.py', f'"{example}/gatehouse.py'))
        printed = ""
        while printed.count("\n") < 3:
            printed += subprocess.check_output([sys.executable, "-B", example / "weighbridge.py",
                                                self.cluster.data / "cluster.toml"],
                                               text=True, timeout=PATIENCE)
        self.assertIn(f"cluster.toml\n{printed}```", (example / "README.md").read_text())
        wait_for("the summary", lambda: "Ashby owes 800, Brill owes 300" in self.cluster.log.read_text())


class DeclarationTest(unittest.TestCase):
    def test_a_decorator_may_make_a_reaction_an_object_but_cannot_hide_that_it_is_async(self):
        cluster = self.enterContext(cluster_of("""
            module = "wrapped.py"
            federate.sound.type = "Sound"
            federate.hidden.type = "Hidden"
        """))
        (cluster.folder / "wrapped.py").write_text(WRAPPED)
        client = self.enterContext(cluster.start())
        self.assertIn("count must run to its end", cluster.quarantined(client, 1)["hidden"])
        self.assertEqual(values(client.subscribe("sound.out", from_start=True), 1), [7])

    def test_a_reaction_may_be_a_descriptor_that_is_not_callable(self):
        names = ["Described", *(f"Described{number + 1}" for number in range(len(DESCRIPTORS)))]
        cluster = self.enterContext(cluster_of(
            'module = "wrapped.py"\ningress.gate = {}\n'
            + "".join(f'federate.{name}.type = "{name}"\n' for name in names)
            + "".join(f'[[connect]]\nfrom = "gate"\nto = "{name}.ask"\n' for name in names)))
        (cluster.folder / "wrapped.py").write_text(WRAPPED)
        client = self.enterContext(cluster.start())
        with client.publisher() as publisher:
            publisher.port("gate").publish(10)
        for number, name in enumerate(names):
            self.assertEqual(values(client.subscribe(f"{name}.out", from_start=True), 1), [10 + number])

    def test_a_sinks_async_hooks_are_refused(self):
        cluster = self.enterContext(cluster_of('module = "bad.py"\nfederate.one.type = "A"'))
        for hook in "open", "fail_safe":
            (cluster.folder / "bad.py").write_text(
                f"import tagwarden as tw\nclass A(tw.Sink):\n async def {hook}(self): pass")
            self.assertIn(f"{hook} must run to its end", tagwarden("check", cluster.file).stdout)

    def test_mistakes_are_named_at_load(self):
        cluster = self.enterContext(cluster_of('module = "bad.py"\nfederate.one.type = "A"'))
        for body, why in [
            ("x = 1 / 0", 'bad.py", line 3, in A'), ("x = (", "SyntaxError"),
            ("state: set[int]", "a set's order"), ("tag = tw.Input(int)", "cannot be named 'tag'"),
            ("state = 1", "initial()"), ("def __init__(self): pass", "no __init__"),
            ("params: int", "frozen"),
            ("t = tw.Timer(period=-1)", "negative"), ("o = tw.Output(int); tw.on(o)", "takes an input"),
            ("t = tw.Timer(); f = tw.on(t)(lambda self, x: 0)", "takes self, and nothing else"),
            ("f = tw.on(tw.Timer())(lambda self: 0)", "a port of another class"),
            ("t = tw.Timer(); f = (lambda g: lambda self: g(self))(tw.on(t)(lambda self: 0))", "never run"),
            ("t = tw.Timer(); f = tw.on(t)(lambda self: 0); f = tw.on(t)(lambda self: 1)", "never run"),
            ("t = tw.Timer(); on = tw.on(t); f = on(lambda self: 0); f = on(lambda self: 1)", "never run"),
            ("t = tw.Timer(); f = classmethod(tw.on(t)(lambda cls: 0))", "never run"),
            ("t = tw.Timer(); f = tw.on(t)(lambda self: 0); f = lambda self: 1", "never run"),
            ("t = tw.Timer(); f = tw.after_replies(t)(lambda self: 0)", "no reply input"),
        ]:
            with self.subTest(body):
                (cluster.folder / "bad.py").write_text(
                    f"import tagwarden as tw\nclass A(tw.Federate):\n {body}")
                done = tagwarden("check", cluster.file)
                self.assertEqual(done.returncode, 1)
                self.assertIn(why, done.stdout)


if __name__ == "__main__":
    unittest.main()
