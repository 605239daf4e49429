# A relay ends its stream with its tenth message, and its reaction runs again for the eleventh.
# --control: the reaction returns early once the stream has ended.
import subprocess

from rig import CONTROL, HERE, Unable, main

FILE = f"""
module = "module.so"
[federate.clock]
type = "Clock"
[federate.relay]
type = "FirstTen"
params.checks = {"true" if CONTROL else "false"}
[federate.book]
type = "Book"
[[connect]]
from = "clock.out"
to = "relay.in"
[[connect]]
from = "relay.out"
to = "book.in"
"""
UNIT_TEST = f"""
#include "{HERE}/module.cpp"
#include <tagwarden/testing.hpp>
int main() {{
  tw::testing::Rig<FirstTen> relay{{{{.params = {{.checks = {int(CONTROL)}}}}}}};
  for (int i = 0; i < 20; ++i) {{ relay.send(relay->in, 1); relay.step(i * 100ms); }}
  return relay.written(relay->out).size() == 10 ? 0 : 1;
}}
"""


def test(rig):
    rig.write("federation.toml", FILE)
    rig.write("unit.cpp", UNIT_TEST)
    subprocess.run(
        ["g++", "-std=c++20", "-I", rig.prefix + "/include", "unit.cpp", "-o", "unit"],
        cwd=rig.dir,
        check=True,
    )
    if subprocess.run(["./unit"], cwd=rig.dir, capture_output=True).returncode != 0:
        return False, "the SDK's test rig refuses the write as well"
    done = rig.run(
        "up", "federation.toml", "--nodes", "3", "--no-realtime", "--for", "2s", "--stop-timeout", "5s"
    )
    if len(rig.rows()) != 10:
        raise Unable(f"the sink got {len(rig.rows())} messages: {done.stderr[-300:]}")
    said = [line for line in done.stderr.split("\n") if "quarantine" in line]
    if done.returncode == 0 and not said:
        return False, "the output stayed silent, in the test rig and in the run"
    return True, f"the SDK's test rig passes it, but up exits with {done.returncode}: {said[:1]}"


main(test)
