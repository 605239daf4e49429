"""C programs, built outside the checkout against an installation."""

import json
import re
import shutil
import unittest

from scratch import BUILD, SOURCE, ScratchTest

CLUSTER = "--cluster tagwarden-data/cluster.toml"
ADDRESS = "127.0.0.1:$(sed -n 's/^port = //p' tagwarden-data/cluster.toml | head -1)"
VEHICLE = SOURCE / "examples/c_vehicle"
PROGRAMS = SOURCE / "tests/install/c"
ECHO = """module = "echo.so"
ingress.surveys = {}
federate.echo.type = "Echo"
connect = [{ from = "surveys", to = "echo" }]
subscriber.office.from = "echo.out"
"""


class CTest(ScratchTest):
    BUS = "second.bus"

    def setUp(self):
        super().setUp()
        self.prefix = self.folder / "usr"
        for component in ("runtime", "dev", "c", "c_dev"):
            self.shell(f"cmake --install '{BUILD}' --prefix '{self.prefix}' --component {component}")
        self.use(self.prefix)
        self.environment["PKG_CONFIG_PATH"] = f"{self.prefix}/lib/pkgconfig"
        self.environment["LD_LIBRARY_PATH"] = f"{self.prefix}/lib"

    def read(self, count):
        lines = self.shell(f"tagwarden tail {CLUSTER} --durable office --count {count} 2>remarks")
        return [json.loads(line)["value"] for line in lines.splitlines()]

    def build_second_vehicle(self):
        return "./c_vehicle"

    def test_the_library_exports_the_header_and_nothing_else(self):
        header = (self.prefix / "include/tagwarden/c.h").read_text()
        declared = re.findall(r"^(?!typedef)\w.* (tw_\w+)\(", header, re.M)
        exported = self.shell("nm -Dj --defined-only usr/lib/libtagwarden-c.so.1").split()
        self.assertEqual(set(exported) - {"TAGWARDEN_C_1"}, {f"{name}@@TAGWARDEN_C_1" for name in declared})
        self.assertNotIn("libtagwarden-client", self.shell("ldd usr/lib/libtagwarden-c.so.1"))

    def test_the_vehicle_roams_stands_in_its_dead_spot_and_bills_exactly_across_a_crash(self):
        self.folder = shutil.copytree(VEHICLE, self.folder / "lane")
        self.follow(VEHICLE / "README.md")

        self.shell(f"tagwarden certify {CLUSTER} --client AGV-2 --pool near --pool tally")
        second = (f"{self.build_second_vehicle()} AGV-2 tagwarden-data/keys/client-AGV-2.pem {ADDRESS} "
                  f"second.spool {self.BUS}")
        vehicle = self.start(second)
        story = []
        while "moves AGV-2-7\n" not in story:
            story.append(vehicle.stdout.readline())
            self.assertTrue(story[-1], story)
        vehicle.kill()
        vehicle.wait()
        before_the_radio_is_back = story[:story.index("has the radio\n")]
        self.assertEqual([line for line in before_the_radio_is_back if re.match("drives|stands", line)][-1],
                         "stands\n")
        if self.BUS:
            self.assertIn("STOP\n", (self.folder / self.BUS).read_text())
        self.shell(second)
        containers = [f"AGV-{vehicle}-{move}" for vehicle in (1, 2) for move in range(1, 13)]
        self.assertEqual(self.read(12)[-1], {"containers": containers, "cents": 2 * 9600})

    def test_a_header_has_every_kind_of_field_and_a_client_of_other_units_is_refused(self):
        (self.folder / "federation.toml").write_text(ECHO)
        build = f"""cc -std=c99 -pedantic -Wall -Wextra -Werror -I. '{PROGRAMS}/survey.c' \
                       $(pkg-config --cflags --libs tagwarden-c) -o survey"""
        self.shell(f"""g++ -std=c++20 -shared -fPIC -Iusr/include '{PROGRAMS}/echo.cpp' -o echo.so
                       tagwarden types --c federation.toml surveys echo.out echo.label > messages.h
                       echo '#include "messages.h"' | g++ -fsyntax-only -Werror -Iusr/include -I. -xc++ -
                       {build}""")
        self.assertIn("nowhere", self.shell("tagwarden types --c federation.toml nowhere", code=1))
        up = self.start("tagwarden up federation.toml")
        self.assertTrue(any(line.startswith("ready") for line in up.stdout))
        self.assertEqual(self.shell(f"./survey {ADDRESS}"), "groß\n")
        self.assertEqual(self.read(2), 2 * [{
            "grade": -1, "größe": "groß", "grid": [[1, 2], [3, 4], [5, 6]], "blank": {},
            "corners": [{"restrict": True, "x": 0.5, "stay": 20}, {"restrict": False, "x": -1, "stay": 30}],
            "restrict": {"restrict": True, "x": 2, "stay": 3}, "restrict_": "none", "grades": [[4, -1], []]}])

        self.shell(rf"""sed -i -z 's/"\n    "//g; s|1/1000 s|1/1 s|g' messages.h
                        {build}""")
        self.assertIn("in this program it is 1/1 s", self.shell(f"./survey {ADDRESS}", code=1))


if __name__ == "__main__":
    unittest.main()
