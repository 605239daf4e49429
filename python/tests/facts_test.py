"""Enums whose numbers mean something else at the other end, or to new code."""

import enum
import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, tagwarden

FEDERATION = """
module = ["lidar.py", "guard.py"]
ingress.gate = {}
federate.lidar = { type = "Lidar", params.fallback = 1 }
federate.guard.type = "Guard"
connect = [{ from = "gate", to = "lidar" }, { from = "lidar", to = "guard" }]
"""

TWO_READERS = """
module = ["decoder.py", "lidar.py", "guard.py"]
ingress.gate.count = 2
federate.decoder = { type = "Decoder", count = 2 }
federate.lidar.type = "Lidar"
federate.guard.type = "Guard"
connect = [{ from = "gate", to = "decoder" }, { from = "decoder[0]", to = "lidar" },
           { from = "decoder[%d]", to = "guard" }]
"""

RELAY = """
import enum
from dataclasses import dataclass
import tagwarden as tw

Path = enum.Enum("Path", "{paths}", start={start})
Mode = enum.Enum("Mode", "{modes}", start=0)

class {name}(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        fallback: Mode = Mode(0)
    given = tw.Input(Path)
    passed = tw.Output(Path)

    @tw.on(given, writes=[passed])
    def relay(self, path):
        self.passed.set(path)
"""


class FactsTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.write("Lidar", "Clear TooClose")
        self.write("Guard", "CLEAR TOO_CLOSE")

    def write(self, name, paths, start=0, modes="HALT CREEP"):
        text = RELAY.format(name=name, paths=paths, start=start, modes=modes)
        (self.cluster.folder / f"{name.lower()}.py").write_text(text)

    def run_once(self):
        self.cluster.start().close()
        self.cluster.up.terminate()
        self.cluster.wait()

    def test_a_connection_is_refused_if_one_end_counts_from_one(self):
        self.assertEqual(tagwarden("check", self.cluster.file).returncode, 0)
        self.write("Guard", "CLEAR TOO_CLOSE", start=1)
        checked = tagwarden("check", self.cluster.file)
        self.assertNotEqual(checked.returncode, 0)
        self.assertIn("guard.given value 1 is CLEAR, but for lidar.passed it is TooClose", checked.stdout)

    def test_so_is_a_client(self):
        client = self.enterContext(self.cluster.start())
        shifted = enum.Enum("Path", "CLEAR TOO_CLOSE")
        with self.assertRaisesRegex(tw.ClientError, "value 1 is TOO_CLOSE, but in this program it is CLEAR"):
            client.subscribe("guard.passed", of=shifted)
        with self.assertRaisesRegex(tw.ClientError, "value 2 is BLIND in this program, and has no name"):
            client.subscribe("guard.passed", of=enum.Enum("Path", "CLEAR TOO_CLOSE BLIND", start=0))
        sound = enum.Enum("Path", "CLEAR TOO_CLOSE", start=0)
        with client.publisher() as publisher, client.subscribe("guard.passed", of=sound) as passed:
            with self.assertRaisesRegex(tw.ClientError, "gate value 1 is TooClose"):
                publisher.port("gate", shifted)
            publisher.port("gate", sound).publish(sound.TOO_CLOSE)
            self.assertIs(first(passed, 1)[0].value, sound.TOO_CLOSE)

    def write_flags(self, name, **members):
        self.write(name, "")
        module = self.cluster.folder / f"{name.lower()}.py"
        flag = f"enum.Flag('Path', {members})"
        module.write_text(module.read_text().replace('enum.Enum("Path", "", start=0)', flag))

    def test_the_ends_of_a_flag_agree_on_what_no_bit_means(self):
        self.write_flags("Lidar", UNKNOWN=0, BLOCKED=1)
        self.write_flags("Guard", CLEAR=0, BLOCKED=1)
        checked = tagwarden("check", self.cluster.file)
        self.assertIn("guard.given value 0 is CLEAR, but for lidar.passed it is UNKNOWN", checked.stdout)

    def test_they_also_agree_on_a_name_for_several_bits(self):
        for name in ("Lidar", "Guard"):
            self.write_flags(name, FRONT=1, REAR=2, WORN=3)
        self.run_once()
        self.write_flags("Guard", FRONT=1, REAR=2, SOUND=3)
        checked = tagwarden("check", self.cluster.file)
        self.assertIn("guard.given value 3 is SOUND, but for lidar.passed it is WORN", checked.stdout)
        with self.assertRaisesRegex(RuntimeError, "value 3 is SOUND, but for lidar.passed it is WORN"):
            self.cluster.start().close()
        self.write_flags("Lidar", FRONT=1, REAR=2, SOUND=3)
        with self.assertRaisesRegex(RuntimeError, "mask 3 was WORN, and is now SOUND"):
            self.cluster.start().close()

    def test_a_shared_word_is_no_prefix_and_the_aliases_that_are_printed_do(self):
        self.write_flags("Lidar", low=1, high=2)
        self.write_flags("Guard", TOO_LOW=1, TOO_HIGH=2)
        checked = tagwarden("check", self.cluster.file)
        self.assertIn("`low = 1`, `high = 2` to the enum of guard.given", checked.stdout)
        for members in dict(TOO_LOW=1, TOO_HIGH=2, low=1, high=2), dict(PATH_LOW=1, PATH_HIGH=2):
            self.write_flags("Guard", **members)
            self.assertEqual(tagwarden("check", self.cluster.file).returncode, 0)

    def test_readers_of_one_plain_integer_agree_with_each_other(self):
        self.write("Lidar", "CLEAR TOO_CLOSE", start=1)
        plain = RELAY.format(name="Decoder", paths="", start=0, modes="HALT").replace("(Path)", "(tw.i32)")
        (self.cluster.folder / "decoder.py").write_text(plain)
        self.cluster.file.write_text(TWO_READERS % 0)
        self.assertIn("guard.given value 1 is TOO_CLOSE, but for lidar.given, which decoder also feeds",
                      tagwarden("check", self.cluster.file).stdout)
        self.cluster.file.write_text(TWO_READERS % 1)
        self.assertEqual(tagwarden("check", self.cluster.file).returncode, 0)

    def test_a_flag_may_gain_a_bit_that_its_mask_includes(self):
        for members in ({"ANY": 3}, {"DARK": 4, "ANY": 7}):
            for name in ("Lidar", "Guard"):
                self.write_flags(name, CLEAR=0, BLOCKED=1, BLIND=2, **members)
            self.run_once()

    def test_both_ends_may_gain_a_value_in_their_own_styles(self):
        self.run_once()
        self.write("Lidar", "Clear TooClose NoEcho")
        self.write("Guard", "CLEAR TOO_CLOSE NO_ECHO")
        self.cluster.start().close()

    def test_new_code_does_not_start_with_another_meaning_for_a_parameter(self):
        self.run_once()
        self.write("Lidar", "Clear TooClose", modes="HALT RUSH CREEP")
        with self.assertRaisesRegex(RuntimeError, "Params.fallback name creep was 1, and is now 2"):
            self.cluster.start().close()


if __name__ == "__main__":
    unittest.main()
