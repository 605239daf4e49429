import os
import unittest
from unittest import mock

from local_cluster import cluster_of, first, tagwarden

WAVES = """
import math
from dataclasses import dataclass
import tagwarden as tw

class Wave(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        gain: int = hash(tuple(math.sin(n / 37) for n in range(20000)))

    params: Params
    tick = tw.Timer(period=10 * tw.ms)
    out = tw.Output(int)

    @tw.on(tick, writes=[out])
    def swell(self) -> None:
        self.out.set(hash(tuple(math.exp(math.sin(self.tag.time + n)) for n in range(1000))))
"""
SETS = """
import tagwarden as tw

class Wave(tw.Federate):
    tick = tw.Timer(period=10 * tw.ms)
    out = tw.Output(str)

    @tw.on(tick, writes=[out])
    def swell(self) -> None:
        self.out.set(str({(berth, None) for berth in range(50)}))
"""
OLD_PROCESSOR = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4"}


class ArithmeticTest(unittest.TestCase):
    def test_math_gives_the_same_bytes_on_an_older_processor(self):
        cluster = self.enterContext(cluster_of('module = "waves.py"\nfederate.wave.type = "Wave"\n'))
        (cluster.folder / "waves.py").write_text(WAVES)
        first(cluster.start().subscribe("wave"), 20)
        cluster.crash()
        with mock.patch.dict(os.environ, OLD_PROCESSOR):
            replay = tagwarden("replay", cluster.data, "--module", cluster.folder / "waves.py")
            self.assertEqual(replay.returncode, 0, replay.stdout)
            first(cluster.start().subscribe("wave"), 20)

    def test_a_set_that_holds_none_has_one_order_in_every_process(self):
        cluster = self.enterContext(cluster_of('module = "waves.py"\nfederate.wave.type = "Wave"\n'))
        (cluster.folder / "waves.py").write_text(SETS)
        first(cluster.start().subscribe("wave"), 1)
        cluster.crash()
        replay = tagwarden("replay", cluster.data, "--module", cluster.folder / "waves.py")
        self.assertEqual(replay.returncode, 0, replay.stdout)


if __name__ == "__main__":
    unittest.main()
