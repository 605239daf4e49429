"""Releases that move a factor between a ledger and its neighbours, so that half of each bills wrongly."""
import json
import os
import time

from rig import Broken, Cluster, build, spawn, until, write

HEAD = "from dataclasses import dataclass\nimport tagwarden as tw\n"
STAGE = """
class {name}(tw.Federate):
    @dataclass
    class State:
        {field}: int = 0
    state: State
    move = tw.Input(int)
    out = tw.Output(int)
    @tw.on(move, writes=[out])
    def bill(self, move: int) -> None:
        self.out.set(move * {factor})
"""
PRINTER = """
class Printer(tw.Sink):
    move = tw.Input(int)
    @tw.on(move)
    def put(self, move) -> None:
        with open({path!r}, "a") as file:
            print(move.value * {factor}, file=file)
"""
SCALE = """#include <tagwarden/module.hpp>
struct Scale : tw::Driver<std::int64_t> {
  void run(tw::Feed<std::int64_t>& feed) {
    while (feed.sleep(std::chrono::milliseconds{5})) feed.publish(FACTOR);
  }
};
TAGWARDEN_MODULE(Scale)
"""
BOOKS = """module = ["ledger.py", "printer.py"]
ingress.gate = {}
federate = { ledger = { type = "Ledger", complete = true }, printer.type = "Printer" }
connect = [{ from = "gate.out", to = "ledger.move" }, { from = "ledger.out", to = "printer.move" }]
"""


def stage(name, factor, field="unused"):
    return STAGE.format(name=name, factor=factor, field=field)


def printer(factor):
    return PRINTER.format(path=os.path.abspath("printed"), factor=factor)


def compile_text(text, out, *flags):
    write("module.cpp", text)
    build(os.path.abspath("module.cpp"), out, *flags)


def printed():
    return [int(line) for line in open("printed")] if os.path.exists("printed") else []


class Books(Cluster):
    def __init__(self, **options):
        super().__init__(**options)
        self.init()
        self.start()

    def apply(self, *more, result="in force"):
        said = json.loads(self.tw("apply", self.file, "--json", *more, ok=None).stdout)
        if result and said["result"] != result:
            raise Broken(f"apply said {said}")
        return said

    def bill(self):
        """What the printer makes of one more move."""
        before = len(printed())
        self.publish([{"port": "gate", "value": 1}])
        until("a bill", lambda: len(printed()) > before)
        time.sleep(0.5)
        return printed()[-1]

    def apply_until_decided(self):
        """Returns up to a second before the common tag, and leaves `apply` running."""
        before = self.status()["settings_version"]
        spawn(["apply", self.file, "--trial=0s", "--json", "--cluster", "cluster.toml"], "apply.log")
        until("the decision", lambda: any(self.status()["settings_version"] > before for _ in range(20)))


def write_books(ledger, sink):
    """A ledger and its sink, from separate modules."""
    write("ledger.py", HEAD + stage("Ledger", ledger))
    write("printer.py", HEAD + printer(sink))
    write("fed.toml", BOOKS)
