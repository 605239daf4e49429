"""`change` to a module whose message has another unit of time (or, with --enum, another enum) must be
refused. Control: another width."""
import os
import sys

from rig import CONTROL, Broken, Cluster, build, main, until, write

ENUM = "--enum" in sys.argv
CODE = r"""
#include <tagwarden/module.hpp>
#if NEW
using Span = std::chrono::duration<REP>;  // Seconds.
enum class Entry : REP { refund, charge };
using Kind = Entry;
#else
using Span = std::chrono::duration<std::int64_t, std::milli>;
enum class Booking : std::int64_t { charge, refund };
using Kind = Booking;
#endif
#if ENUM
struct Stay { Kind what; };
std::int64_t price(const Stay& stay) { return stay.what == Kind::charge ? 60 : -60; }
#else
struct Stay { Span what; };
std::int64_t price(const Stay& stay) { return stay.what / std::chrono::seconds{1}; }
#endif
struct Ledger : tw::Federate {
  struct State { std::int64_t total = 0; };
  tw::Input<Stay> stays{this, "stays"};
  tw::Output<std::int64_t> total{this, "total"};
  void declare(tw::Reactions<State>& react) const {
    react.on(stays).writes(total).run(
        [](State& s, tw::Event<Stay> e, tw::Writer<std::int64_t> out) { out.set(s.total += price(*e)); });
  }
};
TAGWARDEN_MODULE(Ledger)
"""
FILE = """module = "m.so"
[ingress.stays]
tags = "client"
[federate.ledger]
type = "Ledger"
[[connect]]
from = "stays"
to = "ledger.stays"
"""


def scenario():
    build(CODE, "m.so", "-DNEW=0", f"-DENUM={ENUM:d}")
    build(CODE, "next.so", "-DNEW=1", f"-DENUM={ENUM:d}", "-DREP=" + ("int" if CONTROL else "long"))
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    due = max(s["now_ns"] for s in cluster.status()["shards"]) // 10**9 + 8
    cluster.publish(
        [{"port": "stays", "tag": f"{due}s", "value": {"what": 0 if ENUM else 60_000}}]
    )  # It costs 60.
    cluster.stop()
    os.rename("next.so", "m.so")
    change = cluster.tw("change", "fed.toml", "--data", "data", ok=(0, 2))
    if change.returncode == 2:
        if "--drop-messages" not in change.stdout + change.stderr:
            raise Broken(change.stdout + change.stderr)
        return False, "the change is refused, since the queued message has another type"
    cluster.start()
    total = until("the bill", lambda: cluster.tail("ledger.total"))[-1]["value"]
    return (
        total != 60,
        f"change exits 0 and says {change.stdout.strip()!r}; a saved stay that costs 60 is billed as {total}",
    )


main(scenario)
