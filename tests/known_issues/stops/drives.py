"""A pilot that sends a command every 20 ms, and a drive that writes down what it is told, and when."""
import os

import rig

MODULE = r"""
#include <cstdio>
#include <sys/syscall.h>
#include <unistd.h>
#include <tagwarden/module.hpp>
using namespace std::chrono_literals;
struct Pilot : tw::Federate {
  struct State { int ticks = 0; };
  tw::Timer tick{this, "tick", {.period = 20ms}};
  tw::Output<int> go{this, "go"};
  void declare(tw::Reactions<State>& react) const {
    react.on(tick).writes(go).run([](State& state, tw::Writer<int> out) { out.set(++state.ticks); });
  }
};
static void note(const char* what, long tag) {
  timespec now;
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);  // The machine's true clock.
  FILE* file = fopen("drive.txt", "a");
  fprintf(file, "%ld.%09ld %s %.6f\n", now.tv_sec, now.tv_nsec, what, tag / 1e9);
  fclose(file);
}
struct Drive : tw::Sink {
  tw::Input<int> go{this, "go"};
  void declare(tw::Deliveries& deliver) {
    deliver.on(go, [](const tw::Delivery<int>& d) { note(d.stale ? "stale" : "fresh", d.tag.time.count()); });
  }
  void fail_safe() { note("safe", 0); }
};
TAGWARDEN_MODULE(Pilot, Drive)
"""


def create(pilot, drive, deadline="100ms", more=""):
    rig.build(MODULE, "module.so")
    rig.write(
        "fed.toml",
        f'module = "module.so"\n[federate.pilot]\ntype = "Pilot"\npin = "{pilot}"\n{more}'
        f'[federate.drive]\ntype = "Drive"\npin = "{drive}"\n{more}'
        f'deadline = "{deadline}"\ncommand_period = "20ms"\n'
        '[[connect]]\nfrom = "pilot.go"\nto = "drive.go"\n',
    )


def calls(since=0):
    """Each is the true time, "fresh", "stale" or "safe", and the tag in seconds."""
    rows = [line.split() for line in open("drive.txt")] if os.path.exists("drive.txt") else []
    return [(float(r[0]), r[1], float(r[2])) for r in rows if len(r) == 3 and float(r[0]) >= since]
