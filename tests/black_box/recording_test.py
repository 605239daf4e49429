"""The black box, `history`, `mark` and `replay --module`, on real nodes."""

import json
import re
import shutil
import subprocess
import unittest
from datetime import datetime

from rig import BUILD, ROOT, TAGWARDEN, Rig, eventually

# A log is trimmed segment by segment, so the other counters fill those.
FEDERATION = """
retention.replay_window = "{window}"
ingress.gap = {{ rows = [{{ zone = 0 }}, {{ zone = 1 }}] }}
federate.guard = {{ type = "Guard", rows = [{{ zone = 0 }}, {{ zone = 1 }}] }}
federate.counter = {{ type = "Counter", params.noise_words = {noise} }}
federate.other = {{ type = "Counter", count = 2, params.noise_words = 200 }}
together = [{{ federates = ["guard[0]", "other[0]", "counter"] }}, {{ federates = ["guard[1]", "other[1]"] }}]
connect = [{{ from = "gap", to = "guard" }}]
pool.near = {{ federates = ["gap", "guard"], by = {{ column = "zone" }} }}
"""
TALLY = """
ingress.gap = {}
federate.tally.type = "Tally"
federate.counter.type = "Counter"
together = [{ federates = ["tally", "counter"] }]
connect = [{ from = "gap", to = "tally" }]
"""
PATIENTLY = "--timeout=90s"
BOX = """
black_box.federates = ["guard", "counter"]
black_box.size = "1GiB"
"""


class RecordingTest(Rig):
    def write_federation(self, name="trial"):
        file = self.folder / "federation.toml"
        file.write_text(f'module = "{BUILD / "lib" / "lookout.so"}"\n{self.federation}')
        return file

    def begin(self, box=BOX, nodes=3, window="4s", noise=0):
        self.begin_with(FEDERATION.format(window=window, noise=noise) + box, nodes)

    def begin_with(self, federation, nodes):
        self.federation = federation
        self.plan_nodes(nodes)
        self.boxes = self.data / "black-box"
        for node in range(nodes):
            self.run_node(node)
        self.await_health()

    def ask(self, *arguments, code=0, text=None):
        where = [] if self.boxes in arguments or self.data in arguments else ["--cluster", self.cluster]
        done = subprocess.run([TAGWARDEN, *arguments, *where], input=text, capture_output=True, text=True)
        if code is not None:
            self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return done

    def await_health(self):
        eventually("health", lambda: self.ask("status", code=None).returncode == 0)

    def await_trouble(self, text):
        eventually(text, lambda: text in self.ask("status", code=None).stdout)

    def apply(self, old, new, *options):
        self.federation = self.federation.replace(old, new, 1)
        return self.ask("apply", self.write_federation(), *options).stdout

    def history(self, *arguments):
        return [json.loads(line) for line in self.ask("history", *arguments).stdout.splitlines()]

    def steps(self, *arguments):
        return self.history("--federate=counter", "--kind=step", *arguments)

    def run_on(self, ticks):
        self.ask("tail", "other[0].count", f"--count={ticks}", PATIENTLY)

    def run_again(self):
        for node in self.nodes:
            self.run_node(node)
        self.await_health()
        self.run_on(150)
        self.stop()

    def await_trim(self, entry):
        eventually("a trim", lambda: any(step["entry"] > entry for step in self.steps(self.data)[:1]))

    def drive(self, holder, zone, *gaps):
        lines = [*({"port": "gap", "value": gap} for gap in gaps), {"port": "gap", "sign": "left"}]
        text = "\n".join(map(json.dumps, lines)) + "\n"
        command = ["publish", f"--pool=near[{zone}]", "--holder", holder]
        eventually("a seat", lambda: self.ask(*command, text=text, code=None).returncode == 0)

    def drive_about(self):
        self.drive("AGV-1", 0, 5000, 2500)
        self.drive("AGV-2", 0, 2700)
        self.drive("AGV-1", 1, 2100, 1500)

    def assert_every_tick(self, least, *where):
        """Returns the lacks."""
        lines = self.history("--federate=counter", "--kind=decision", *where)
        made = [(line["state"]["ticks"], line["wrote"]["count"]) for line in lines if line["kind"] != "lack"]
        self.assertGreaterEqual(len(made), least)
        self.assertEqual(made, [(tick, tick) for tick in range(1, len(made) + 1)])
        return [line for line in lines if line["kind"] == "lack"]

    def stop(self):
        self.ask("stop", PATIENTLY)
        for node in self.nodes.values():
            self.assertEqual(node.wait(), 0, node.log.read_text())

    def test_it_shows_why_a_vehicle_braked_once_the_logs_have_forgotten(self):
        self.begin()
        self.run_on(250)
        self.drive_about()
        eventually("a trim", lambda: not self.history(self.data, "--federate=guard", "--kind=step"))
        lines = self.history("--vehicle=AGV-1")
        self.assertEqual({line["holder"] for line in lines if "federate" in line}, {"AGV-1"})
        decisions = [line for line in lines if line.get("saw")]
        self.assertEqual([(line["federate"], line["saw"]["gap"]) for line in decisions],
                         [("guard[0]", 5000), ("guard[0]", 2500), ("guard[1]", 2100), ("guard[1]", 1500)])
        braked = decisions[-1]
        self.assertEqual(braked["state"], {"gaps": [2100, 1500]})
        self.assertEqual(braked["wrote"], {"brake": {"engage": True, "reason": "too_close"}})
        self.assertIn(braked, self.history("--vehicle=AGV-1", "--at", braked["time"]))
        self.stop()
        self.assertIn(braked, self.history(self.boxes, "--vehicle=AGV-1", "--at", braked["time"]))

    def test_a_range_has_exactly_its_part_of_the_whole(self):
        self.begin()
        self.run_on(600)
        whole = self.history("--federate=counter", "--kind=decision")
        for first in range(5, len(whole) - 50, 37):
            begin, end = (line["time"][:-4] + "Z" for line in (whole[first], whole[first + 45]))
            part = self.history("--federate=counter", "--kind=decision", "--from", begin, "--to", end)
            self.assertEqual(part, [line for line in whole if begin[:-1] <= line["time"][:-4] < end[:-1]])

    def test_a_federate_that_only_the_logs_have_joins_in_from_its_snapshot(self):
        self.begin()
        self.await_trim(200)
        done = self.ask("history", "--federate=counter", "--federate=other[0]", "--kind=decision")
        # The log may be trimmed while it is read, which makes a further lack.
        self.assertRegex(done.stderr, r"^(tagwarden: there is no record of other\[0\] from \S+ to \S+\n)+$")
        lines = list(map(json.loads, done.stdout.splitlines()))
        ticks = [line["wrote"]["count"] for line in lines if line.get("federate") == "other[0]"]
        jumps = sum(tick != last + 1 for last, tick in zip([0, *ticks], ticks))
        self.assertEqual(jumps, done.stderr.count("\n"))
        self.ask("replay", "--federate=counter", "--federate=other[0]")

    def test_without_a_black_box_it_reads_the_logs_and_says_what_they_lack(self):
        self.begin(box="")
        self.await_trim(200)
        lines = self.history("--federate=counter", "--kind=decision")
        self.assertEqual(lines[0]["kind"], "lack")
        self.assertEqual(lines[-1]["state"]["ticks"], lines[-1]["wrote"]["count"])
        self.assertIn("no [black_box]", self.ask("mark", code=1).stderr)
        self.assertFalse(self.boxes.exists())

    def test_replay_lists_each_decision_that_new_code_would_change(self):
        self.begin()
        self.drive_about()
        self.ask("replay", "--federate=guard")
        new_code = ["replay", "--federate=guard", "--module", BUILD / "lib" / "wary_lookout.so"]
        changes = json.loads(self.ask(*new_code, "--json", code=1).stdout)["changes"]
        self.assertCountEqual([(each["holder"], each["saw"]["gap"]) for each in changes],
                              [("AGV-1", 2500), ("AGV-2", 2700), ("AGV-1", 2100)])
        for change in changes:
            self.assertEqual(change["wrote"], {"brake": {"engage": False, "reason": "clear"}})
            self.assertEqual(change["would_write"], {"brake": {"engage": True, "reason": "too_close"}})
        self.assertRegex(self.ask(*new_code, "--vehicle=AGV-2", code=1).stdout,
                         r"^guard\[0\] at \S+ brake.engage was false, would be true; brake.reason was "
                         r'"clear", would be "too_close" \(AGV-2, \S+\)\n1 decisions would change')

    def test_replay_judges_and_counts_only_the_steps_that_were_asked_for(self):
        self.begin(nodes=1, window="1h")
        for holder, gap in ("AGV-1", 2500), ("AGV-2", 5000), ("AGV-3", 2600):
            self.drive(holder, 0, gap)
        self.stop()
        for where in self.data, self.boxes:
            steps = self.history(where, "--vehicle=AGV-2", "--federate=guard", "--kind=step")
            span = ["--from", steps[0]["time"], "--to", steps[-1]["time"][:-1] + "999Z"]
            new_code = ["replay", where, "--federate=guard", "--module", BUILD / "lib" / "wary_lookout.so"]
            for choice in span, ["--vehicle=AGV-2"]:
                counts = json.loads(self.ask(*new_code, *choice, "--json").stdout)
                listed = self.history(where, *choice, "--federate=guard", "--kind=step")
                self.assertEqual([counts["steps"], counts["messages"]], [len(listed), 1])
            self.assertIn("no step", self.ask(*new_code, "--at=2199-01-01T00:00Z", code=1).stderr)

    def test_replay_blames_a_throw_only_on_the_holder_whose_step_it_is(self):
        self.begin(nodes=1, window="1h")
        for holder, gap in ("AGV-1", 5000), ("AGV-2", -3000), ("AGV-3", 2600):
            self.drive(holder, 0, gap)
        self.stop()
        for where in self.data, self.boxes:
            new_code = ["replay", where, "--federate=guard", "--module", BUILD / "lib" / "wary_lookout.so"]
            self.ask(*new_code, "--vehicle=AGV-1")
            self.assertIn("a bug", self.ask(*new_code, "--vehicle=AGV-2", code=1).stdout)
            told = self.ask(*new_code, "--vehicle=AGV-3", code=1).stdout
            self.assertIn("1 decisions would change", told)
            self.assertNotIn("a bug", told)

    def test_replay_reads_on_to_the_snapshot_of_the_state_that_a_range_left(self):
        self.begin_with(TALLY, nodes=1)
        self.ask("publish", "gap", text="5000\n")
        new_code = ["replay", self.data, "--federate=tally", "--module", BUILD / "lib" / "wary_lookout.so"]
        difference = "its state is not the one in its snapshot"
        eventually("a snapshot", lambda: difference in self.ask(*new_code, code=None).stdout)
        self.stop()
        step = self.history(self.data, "--federate=tally", "--kind=step")[-1]
        self.assertIn(difference, self.ask(*new_code, "--to", step["time"][:-1] + "999Z", code=1).stdout)

    def test_replay_says_how_many_steps_come_before_the_first_snapshot(self):
        self.begin(box="", nodes=1)
        self.await_trim(200)
        self.stop()
        steps = self.history(self.data, "--federate=counter", "--federate=other", "--kind=decision")
        done = self.ask("replay", self.data, "--federate=counter", "--federate=other", "--json")
        self.assertEqual(json.loads(done.stdout)["not_compared"], sum(step["saw"] is None for step in steps))

    def test_a_standby_does_not_fail_a_mark(self):
        pinned = 'federate.counter = { type = "Counter", pin = "node0", copies = 1 }'
        self.begin_with(pinned + BOX.replace('"guard", ', ""), nodes=2)
        self.assertIn("1 of 1 nodes", self.ask("mark", "near miss").stdout)

    def test_a_mark_in_the_future_is_refused(self):
        self.begin(nodes=1)
        self.assertIn("future", self.ask("mark", "--at=2199-01-01T00:00Z", code=1).stderr)

    def test_an_export_keeps_messages_that_are_empty(self):
        self.begin(BOX + 'federate.alarm.type = "Alarm"', nodes=1)
        self.run_on(10)
        self.stop()
        reader = ["node", ROOT / "build" / "mcap_reader" / "read.mjs", self.folder / "out.mcap"]
        self.ask("history", self.data, "--federate=alarm", "--kind=decision", "--mcap", reader[-1])
        read = json.loads(subprocess.run(reader, check=True, stdout=subprocess.PIPE).stdout)
        self.assertEqual(read["messages"][-1]["value"]["wrote"], {"ring": {}, "obstacles": []})
        wrote = read["schemas"]["/alarm/decision"]["properties"]["wrote"]["properties"]
        self.assertIn("type", wrote["obstacles"]["items"])

    def test_the_makers_of_mcap_read_its_export(self):
        self.begin(noise=300)
        self.drive_about()
        self.run_on(200)
        self.stop()
        reader = ["node", ROOT / "build" / "mcap_reader" / "read.mjs", self.folder / "out.mcap"]
        for choice in "--vehicle=nobody", "--federate=counter", "--vehicle=AGV-1":
            lines = self.history(self.boxes, choice, "--kind=decision,tenure")
            self.ask("history", self.boxes, choice, "--kind=decision,tenure", "--mcap", reader[-1])
            read = json.loads(subprocess.run(reader, check=True, stdout=subprocess.PIPE).stdout)
            self.assertEqual([read["streamed"], read["counted"]], [len(lines)] * 2)
            values = [each["value"] for each in read["messages"]]
            self.assertCountEqual([(value["time"], value.get("tag")) for value in values],
                                  [(line["time"], line.get("tag")) for line in lines])
        last = [each for each in read["messages"] if "wrote" in each["value"]][-1]
        self.assertEqual(last["topic"], "/AGV-1/guard/decision")
        self.assertEqual(last["value"]["state"], {"gaps": [2100, 1500]})
        time = datetime.fromisoformat(last["value"]["time"])
        self.assertAlmostEqual(int(last["ns"]) / 1e9, time.timestamp(), 4)
        brake = read["schemas"][last["topic"]]["properties"]["wrote"]["properties"]["brake"]
        self.assertEqual(brake["properties"], {"engage": {"type": "boolean"}, "reason": {"type": "string"}})

    def test_no_step_is_lost_in_takeovers_and_restarts(self):
        self.begin(window="10s")
        leader = self.copies_of("counter")[0]
        self.run_on(150)
        self.kill(leader)
        self.run_on(150)
        self.assertEqual(self.assert_every_tick(300), [])
        self.run_node(leader)
        self.await_health()
        for node in self.nodes:
            self.kill(node)
        for node in self.nodes:
            self.run_node(node)
        self.await_health()
        self.run_on(150)
        self.stop()
        self.assertEqual(self.assert_every_tick(450, self.boxes), [])
        self.assertEqual(self.steps(self.boxes)[-1], self.steps(self.data)[-1])

    def test_a_spare_records_the_copy_that_moves_to_it(self):
        self.begin(nodes=4, window="10s")
        copies = self.copies_of("counter")
        spare, = set(self.nodes) - set(copies)
        self.run_on(10)
        shard = self.steps()[0]["shard"]
        self.kill(copies[0])
        eventually("the spare", lambda: any(self.boxes.glob(f"node{spare}-*/*/shard-{shard}/*")))
        self.assertEqual(self.assert_every_tick(1000), [])

    def test_apply_turns_it_on_and_it_lasts_through_a_change_of_plan(self):
        self.begin(box="# none", window="60s")
        self.assertIn("black_box: federates none -> guard, counter", self.apply("# none", BOX))
        self.drive("AGV-1", 0, 1000)
        self.apply("federate.counter", 'federate.added = { type = "Counter" }\nfederate.counter', "--stop")
        self.await_health()
        self.drive("AGV-1", 1, 4000)
        self.run_on(100)
        self.stop()
        self.assert_every_tick(100, self.boxes)
        seen = [line["saw"] for line in self.history(self.boxes, "--vehicle=AGV-1") if line.get("saw")]
        self.assertEqual(seen, [{"gap": 1000}, {"gap": 4000}])
        self.assertIn("no record of", self.ask("history", self.boxes, "--federate=added", "--to=now").stderr)

    def test_what_it_lacked_at_a_change_is_recorded_afterwards(self):
        self.begin(window="1h")
        self.run_on(20)
        self.stop()
        behind = shutil.copytree(self.boxes, self.folder / "behind")
        self.run_again()
        last = self.steps(self.data)[-1]
        shutil.rmtree(self.boxes)
        behind.rename(self.boxes)
        self.assertNotIn(last, self.steps(self.boxes))
        self.federation += 'federate.added = { type = "Counter" }\n'
        self.ask("change", self.write_federation(), "--data", self.data)
        self.run_again()
        self.assertIn(last["tag"], (step.get("tag") for step in self.steps(self.boxes)))

    def test_a_shard_that_was_never_recorded_is_a_lack_before_a_change_of_plan_too(self):
        self.begin(box=BOX.replace('"guard", ', ""))
        self.run_on(50)
        self.apply("federate.counter", 'federate.added = { type = "Counter" }\nfederate.counter', "--stop")
        self.await_health()
        self.stop()
        lines = self.steps(self.boxes, "--federate=other[1]")
        step = [line for line in lines if line["kind"] == "step"][10]
        lacks = [line for line in lines if line["kind"] == "lack" and line["shard"] != step["shard"]]
        self.assertTrue(any(lack["time"] <= step["time"] <= lack["until"] for lack in lacks), lacks)
        self.assertEqual(self.assert_every_tick(50, self.boxes), [])

    def test_another_node_makes_up_for_damage_and_what_none_has_is_named(self):
        self.begin()
        self.run_on(400)
        self.stop()
        files = sorted(self.boxes.glob(f"*/*/shard-{self.steps(self.boxes)[0]['shard']}/*.steps"))
        for file in files:
            self.assertEqual(self.assert_every_tick(400, self.boxes), [])
            content = bytearray(file.read_bytes())
            content[[found.start() for found in re.finditer(b"TAGW", content)][5] + 20] ^= 1
            file.write_bytes(content)
        done = self.ask("history", self.boxes, "--federate=counter", "--kind=decision")
        self.assertRegex(done.stderr, r"(?s)\.steps is damaged.*there is no record of shard \d+ from \S+ to")
        self.assertEqual(done.stdout.count('"lack"'), 1)

    def test_it_keeps_to_its_size_and_a_marked_moment_outlasts_the_rest(self):
        size = (24 << 20) + (BUILD / "lib" / "lookout.so").stat().st_size // 2
        self.begin(BOX.replace("1GiB", f"{size}B") + 'black_box.around = "0s"', nodes=1)
        self.run_on(200)
        marked = self.steps()[-1]
        self.ask("mark", "near miss", "--at", marked["time"])
        # The noise fills the box in seconds, so a slow host must make its mark first.
        self.apply("noise_words = 0", "noise_words = 4000")

        def has_a_hole_after_the_mark():
            lacks = [line for line in self.steps(self.boxes) if line["kind"] == "lack"]
            return any(lack["time"] >= marked["time"] for lack in lacks)

        eventually("a hole", has_a_hole_after_the_mark)
        self.stop()
        files = [file for file in self.boxes.glob("*/generation-*/**/*") if file.is_file()]
        self.assertLessEqual(sum(file.stat().st_size for file in files), size)
        self.assertIn(marked, self.steps(self.boxes))
        self.assertIn({"kind": "mark", "time": marked["time"], "note": "near miss"}, self.history(self.boxes))

    def test_only_what_is_near_an_incident_outlasts_keep_for(self):
        self.begin(BOX + 'black_box.around = "1s"\nblack_box.keep_for = "1s"', nodes=1)
        self.drive("AGV-1", 0, 5000)
        self.run_on(500)
        sent = []

        def force_off_soon_after_a_step():
            gap = 300 + len(sent)
            publish = ["publish", "gap", "--pool=near[0]", f"--holder=AGV-{gap}"]
            eventually("a seat", lambda: self.ask(*publish, text=f"{gap}\n", code=None).returncode == 0)
            sent.append({"gap": gap})
            self.ask("force-off", f"--holder=AGV-{gap}", PATIENTLY)
            lines = self.history(f"--vehicle=AGV-{gap}", "--federate=guard", "--kind=decision,tenure")
            times = [datetime.fromisoformat(line["time"]).timestamp() for line in lines
                     if line.get("saw") or line.get("sign") == "forced"]
            return len(times) == 2 and times[1] - times[0] < 1

        # A busy host may take longer than `around` from one command to the next.
        eventually("an incident near a step", force_off_soon_after_a_step)
        self.run_on(600)
        self.stop()
        lines = self.history(self.boxes, "--federate=guard", "--kind=decision")
        kept = [line["saw"] for line in lines if line.get("saw")]
        self.assertEqual(kept, [each for each in sent[:-1] if each in kept] + sent[-1:])

    def test_a_folder_that_cannot_be_written_stops_nothing_and_the_lack_is_named(self):
        obstacle = self.folder / "elsewhere"
        obstacle.touch()
        self.begin(BOX + f'black_box.folder = "{obstacle}"', window="2s")
        self.boxes = obstacle
        self.await_trouble("BLACK BOX of node0 records nothing")
        self.run_on(800)
        obstacle.unlink()
        self.await_trouble("BLACK BOX of node0 lacks entries")
        self.stop()
        self.assertRegex(" ".join(line["kind"] for line in self.steps(self.boxes)), "step lack step")


if __name__ == "__main__":
    unittest.main()
