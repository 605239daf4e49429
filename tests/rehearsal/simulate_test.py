"""`tagwarden simulate`, as its users run it."""

import json
import re
import signal
import subprocess
import sys
import unittest
from collections import defaultdict
from pathlib import Path

from rig import ROOT, TAGWARDEN
from simulating import DEPOT, Simulating

sys.path.insert(0, str(ROOT / "examples" / "port"))
from harrowgate.files import write_federation  # noqa: E402
from harrowgate.layout import lay_out  # noqa: E402

ANN = {"pool": "bus", "holder": "Ann"}
BOB = {"pool": "bus", "holder": "Bob"}


def streams_of(lines, port):
    streams = defaultdict(list)
    for message in map(json.loads, lines.splitlines()):
        streams[message[port].removesuffix(".out")].append((message["tag"], message["value"]))
    return streams


class SimulateTest(Simulating):
    def test_the_port_gives_the_same_messages_as_on_a_cluster(self):
        file = write_federation(lay_out(0.001, 7, False), self.folder, None)
        federation = file.read_text()
        # On a busy host, a cluster with maxwaits would time out.
        file.write_text('retention.replay_window = "1h"\n' + federation.replace('maxwait = "auto"', ""))
        up = self.run_cluster(file, 3)
        lines = self.publish_to_gate([{"truck": n, "account": n % 2, "cents": 100 + n} for n in range(20)])
        self.tail("ledger.statement", 3)
        up.terminate()
        self.assertEqual(up.wait(), 0, up.log.read_text())
        end = re.search(r"Stopped at tag (\S+s)", up.log.read_text())[1]
        real = streams_of(self.tagwarden("history", self.data, "--kind=message"), "output")
        banks = {re.split(r"[.[]", port)[0] for port in real}
        self.assertLessEqual({"lidar", "guard", "zone", "yard", "gate", "ledger"}, banks)

        self.simulate(lines, "--nodes=3", f"--for={end}", *(f"--tail={bank}" for bank in banks),
                      federation=federation)
        simulated = streams_of(self.out, "port")
        self.assertEqual(simulated.keys(), real.keys())
        for port, stream in real.items():
            self.assertTrue(simulated[port] == stream, f"{port} differs")
        self.assertIn("0 timeouts, 0 tardy", self.err)

    def test_a_late_input_times_out_and_is_tardy(self):
        lines = [{"port": "meter", "tag": "0s", "value": 1, "progress": "2s"},
                 {"port": "meter", "tag": "2s", "value": 2, "at": "2.1s"},
                 {"port": "meter", "tag": "3s", "value": 3, "at": "3.101s"}]
        self.assertEqual(self.simulate(lines, "--for=4s", "--tail=watcher"), [
            (0, "1"), (1000, "absent"), (2000, "2"), (3000, "timed out"), (3101, 3), (4000, "timed out")])
        # The tardy handler's action waits for the meter too.
        self.assertIn("watcher had 3 timeouts and 1 tardy messages from meter.out", self.err)

    def test_an_input_after_the_end_counts_only_while_it_is_awaited(self):
        lines = [{"port": "meter", "progress": "1s"},
                 {"port": "meter", "tag": "1s", "value": 5, "at": "1.05s"},
                 {"port": "gate", "value": 1, "at": "2s"}]
        self.assertEqual(self.simulate(lines, "--for=1s", "--tail=watcher", "--tail=till"),
                         [(0, "absent"), (1000, "5")])
        self.assertIn("line 3 arrives after the end", self.err)

    def test_silence_is_not_taken_for_absence(self):
        patient = DEPOT.replace(', maxwait = "100ms"', "")
        lines = [{"port": "meter", "tag": "0s", "value": 1}]
        self.assertEqual(self.simulate(lines, "--for=2s", "--tail=watcher", federation=patient, code=2),
                         [(0, "1")])
        self.assertIn("still wait: watcher at 1s. These ports are silent: meter from 0s+1", self.err)
        lines += [{"port": "meter", "sign": "parked"},
                  {"port": "meter", "sign": "on", "at": "1.5s"},
                  {"port": "meter", "tag": "2s", "value": 2}]
        self.assertEqual(self.simulate(lines, "--for=2s", "--tail=watcher", federation=patient),
                         [(0, "1"), (1000, "absent"), (2000, "2")])

    def test_seats_are_taken_left_and_lost(self):
        lines = [{**ANN, "sign": "on"},
                 {**BOB, "sign": "on"},
                 {**ANN, "port": "fare", "tag": "1s", "value": 5},
                 {**BOB, "port": "fare", "tag": "2s", "value": 7},
                 {**ANN, "port": "fare", "tag": "3s", "value": 5},
                 {**ANN, "sign": "left"},
                 {**ANN, "sign": "on", "at": "4s"},
                 {**ANN, "port": "fare", "tag": "5s", "value": 1}]
        self.assertEqual(self.simulate(lines, "--for=30s", "--tail=purse"),
                         [(1000, 5), (2000, 7), (3000, 10), (5000, 1)])
        self.simulate([*lines, {"pool": "bus", "holder": "Cy", "sign": "on"}], "--for=30s", code=1)
        self.assertIn("line 9: the pool bus is full", self.err)
        self.simulate([*lines, {**BOB, "port": "fare", "tag": "13s", "value": 1}], "--for=30s", code=1)
        self.assertIn("line 9: Bob has no seat of bus", self.err)

    def test_a_wrong_line_is_named(self):
        before = [{"port": "gate", "value": 4, "at": "1s"}, "", {"port": "meter", "tag": "2s", "value": 1}]
        for line, cause in [
            ('{"port": "gate", ', "not JSON"),
            ("[1]", "expected an object"),
            ({"value": 1}, 'expected {"port"'),
            ({"port": "gate"}, 'the line has no "value"'),
            ({"port": "gate", "value": "four"}, "four"),
            ({"port": "gate", "value": 2 ** 40}, "1099511627776"),
            ({"port": "gate", "valeu": 1}, "no such field"),
            ({"port": "gaet", "value": 1}, "gaet"),
            ({"port": "till", "value": 1}, "not an ingress port"),
            ({"port": "gate", "value": 1, "at": "1.9s"}, "arrives at 1.9s, before an earlier line at 2s"),
            ({"port": "gate", "value": 1, "at": 3}, 'field "at"'),
            ({"port": "gate", "value": 1, "at": "-1s"}, 'field "at"'),
            ({"port": "gate", "value": 1, "tag": "3s"}, "the node stamps"),
            ({"port": "meter", "value": 1}, "needs a tag"),
            ({"port": "meter", "value": 1, "tag": "1s"}, "before an earlier line"),
            ({"port": "meter", "value": 1, "tag": "2s"}, "behind the progress"),
            ({"port": "meter", "progress": "1h"}, "max_ahead"),
            ({"port": "meter", "sign": "forced"}, 'field "sign"'),
            ({"port": "fare[0]", "value": 1, "tag": "3s"}, "is in a seat"),
            ({"pool": "tram", "holder": "Ann", "sign": "on"}, "no pool"),
            ({"pool": "bus", "sign": "on"}, "holder"),
        ]:
            with self.subTest(line):
                printed = self.simulate([*before, line], "--for=5s", "--tail=till", code=1)
                self.assertEqual(printed, [(1000, 4)])
                self.assertRegex(self.err, f"in.jsonl: line 4: .*{re.escape(cause)}")
        for last, cause in ({"sign": "left"}, "must sign on first"), ({"end": True}, "has ended"):
            self.simulate([{"port": "gate", **last}, {"port": "gate", "value": 1}], "--for=1s", code=1)
            self.assertRegex(self.err, f"line 2: .*{cause}")

    def test_a_failure_or_a_request_ends_the_run(self):
        def amounts(*values):
            return [{"port": "gate", "value": value, "at": f"{at}s"} for at, value in enumerate(values)]

        self.assertEqual(self.simulate(amounts(1, 13, 1), "--for=1h", "--tail=till", code=1), [(0, 1)])
        self.assertRegex(self.err, "tagwarden: till would be quarantined at 1s: .*unlucky")
        self.assertEqual(self.simulate(amounts(1, 99, 1), "--for=1h", "--tail=till"), [(0, 1), (1000, 100)])
        self.assertIn("simulated 1s in", self.err)

    def test_a_sink_is_opened_only_on_request(self):
        lines = [{"port": "gate", "value": 4}, {"port": "gate", "value": 5}]
        self.simulate(lines, "--for=1s")
        self.assertEqual(self.out, "")
        self.simulate(lines, "--for=1s", "--open=display")
        self.assertEqual(self.out, "display 4\ndisplay 9\n")
        for name, cause in ("barrier", "has a fail-safe"), ("till", "is not a sink"):
            self.simulate(lines, "--for=1s", f"--open={name}", code=1)
            self.assertIn(cause, self.err)

    def test_the_makers_of_mcap_read_its_file(self):
        lines = [{"port": "gate", "value": 4, "at": "1s"}]
        self.simulate(lines, "--for=2s", "--tail=till", "--mcap=out.mcap")
        self.assertEqual(self.out, "")
        read = subprocess.run(["node", ROOT / "build" / "mcap_reader" / "read.mjs", self.folder / "out.mcap"],
                              check=True, stdout=subprocess.PIPE, text=True)
        value = {"tag": {"time_ns": 10 ** 9, "microstep": 0}, "value": 4}
        self.assertEqual(json.loads(read.stdout)["messages"],
                         [{"topic": "/till.total", "ns": "1000000000", "value": value}])

    def test_it_runs_in_constant_memory_until_it_is_interrupted(self):
        (self.folder / "f.toml").write_text(DEPOT.replace("= {}", '= { progress_every = "1s" }'))
        run = subprocess.Popen([TAGWARDEN, "simulate", "f.toml", "--for=1000h", "--inputs=-"],
                               cwd=self.folder, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.enterContext(run)
        self.addCleanup(run.kill)

        def kib_after(seconds):
            run.stdin.writelines(f'{{"port": "meter", "tag": "{second}s", "value": 1, "at": "{second}.5s"}}\n'
                                 for second in seconds)
            run.stdin.flush()
            return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{run.pid}/status").read_text())[1])

        before, after = kib_after(range(5_000)), kib_after(range(5_000, 40_000))
        if not re.search("lib[at]san", Path(f"/proc/{run.pid}/maps").read_text()):  # They keep what is freed.
            self.assertLess(after - before, 512)
        run.send_signal(signal.SIGINT)
        self.assertIn("interrupted at", run.stderr.read())
        self.assertEqual(run.wait(), 1)


if __name__ == "__main__":
    unittest.main()
