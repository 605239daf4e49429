"""An `apply --stop` moves a factor from a driver to its ledger, just before the common tag of an earlier
`apply` (--control: after it). Each release bills 10."""
import time

from releases import SCALE, Books, compile_text
from rig import CONTROL, main, runs, write

LEDGER = """#include <tagwarden/module.hpp>
struct Ledger : tw::Federate {
  struct Params { std::int64_t factor = 0, unused = 0; };
  struct State { std::int64_t unused = 0; };
  tw::Input<std::int64_t> move{this, "move"};
  tw::Output<std::int64_t> out{this, "out"};
  void declare(tw::Reactions<State, Params>& react) const {
    react.on(move).writes(out).run(
        [](State&, const Params& p, tw::Event<std::int64_t> got, tw::Writer<std::int64_t> to) {
          to.set(*got * p.factor);
        });
  }
};
TAGWARDEN_MODULE(Ledger)
"""
FILE = """module = ["ledger.so", "scale-%d.so"]
ingress.scale = { driver = "Scale", pin = "a" }
federate.ledger = { type = "Ledger", complete = true, params = { factor = %d, unused = %d } }
connect = [{ from = "scale.out", to = "ledger.move" }]
subscriber.bills.from = "ledger.out"
"""


def scenario():
    compile_text(LEDGER, "ledger.so")
    for factor in (1, 10):
        compile_text(SCALE, f"scale-{factor}.so", f"-DFACTOR={factor}")
    write("fed.toml", FILE % (10, 1, 0))
    books = Books()
    write("fed.toml", FILE % (10, 1, 1))
    books.apply_until_decided()
    time.sleep(2 * CONTROL)
    write("fed.toml", FILE % (1, 10, 1))
    said = books.apply("--stop", result=None)
    books.await_copies()
    bills = [message["value"] for message in books.tail("--durable", "bills", seconds=3)]
    return set(bills) != {10}, f"apply said '{said['result']}', and the bills were {runs(bills)}"


main(scenario)
