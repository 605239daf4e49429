"""New code that crashes as it starts a federate gets that quarantined, though it should keep the earlier
code. Control: the new code throws."""
import os
import time

from rig import CONTROL, Cluster, build, main, write

CODE = r"""
#include <tagwarden/module.hpp>
struct Ledger : tw::Federate {
  struct State { std::int64_t total = 0; };
  State initial() const { START; return {}; }
  tw::Input<std::int64_t> charge{this, "charge"};
  tw::Output<std::int64_t> total{this, "total"};
  void declare(tw::Reactions<State>& react) const {
    react.on(charge).writes(total).run(
        [](State& s, tw::Event<std::int64_t> c, tw::Writer<std::int64_t> out) { out.set(s.total += *c); });
  }
};
TAGWARDEN_MODULE(Ledger)
"""
FILE = """module = "m.so"
[ingress.gate]
progress_every = "20ms"
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger.charge"
together = true
"""


def scenario():
    build(CODE, "m.so", "-DSTART=")
    build(
        CODE,
        "next.so",
        "-DSTART=" + ('throw std::runtime_error("no")' if CONTROL else "*(volatile int*)nullptr = 1"),
    )
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    cluster.publish([1000], "gate")
    os.rename("next.so", "m.so")
    cluster.tw("restart", ok=(2,))
    cluster.publish([1], "gate")
    time.sleep(12)
    totals = [line["value"] for line in cluster.tail("ledger.total")]
    troubles = cluster.status()["troubles"]
    return (
        any(t["kind"] == "quarantine" for t in troubles) and 1001 not in totals,
        f"totals {totals}; {[t['text'][:100] for t in troubles]}",
    )


main(scenario)
