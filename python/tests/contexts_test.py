"""A module's context is what it would be if no other module had been loaded."""

import itertools
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

FILES = {
    "up.py": "import decimal\ndecimal.getcontext().rounding = 'ROUND_UP'",
    "also_up.py": "from decimal import *\ngetcontext().rounding = 'ROUND_UP'",
    "usual.py": "import decimal\ndecimal.getcontext().prec = 28",
    "via.py": "import decimal\ndecimal.getcontext().rounding = 'ROUND_DOWN'\nimport up",
    "strict.py": "import decimal\ndecimal.getcontext().traps[decimal.FloatOperation] = True",
    "local.py": "import decimal\nwith decimal.localcontext() as inner:\n    inner.prec = 50",
    "reads.py": "import decimal\nDIGITS = decimal.getcontext().prec",
    "unit.py": "import contextvars\nUNIT = contextvars.ContextVar('unit')\nUNIT.set('t')",
    "money/__init__.py": "",
    "money/cents.py": "import decimal\ndecimal.getcontext().prec = 12",
    "money/euro.py": "from . import cents",
    "more.py": "import decimal\ndecimal.getcontext().prec += 2",
    "whole.py": "import decimal\ndecimal.setcontext(decimal.Context(rounding='ROUND_UP'))",
}
OWN = ("import decimal; c = decimal.getcontext(); c.prec = 9; c.rounding = 'ROUND_FLOOR'\n"
       "c.traps[decimal.FloatOperation] = True\n")
EVERYTHING = ("import up, also_up, usual, via, strict, local, reads, unit, money.cents, money.euro\n"
              "import decimal; decimal.getcontext().Emax = 99")
SHOW = """
import contextvars, decimal
decimal.getcontext()
print(sorted((each.name, str(value)) for each, value in contextvars.copy_context().items()))
"""
LOAD = """
import sys, pathlib
from tagwarden._versions import Version
for name in sys.argv[1:]:
    Version.present(pathlib.Path(name).absolute()).run()
"""


class ContextsTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "money").mkdir()
        for name, text in FILES.items():
            (self.folder / name).write_text(text)

    def python(self, *arguments):
        return subprocess.run([sys.executable, "-B", *arguments], cwd=self.folder, capture_output=True,
                              text=True)

    def load(self, first, second):
        (self.folder / "first.py").write_text(first)
        (self.folder / "second.py").write_text(second + SHOW)
        return self.python("-c", LOAD, "first.py", "second.py")

    def expect_as_if_alone(self, first, second):
        with self.subTest(first=first, second=second):
            loaded, alone = self.load(first, second), self.python("second.py")
            self.assertEqual(loaded.stderr + alone.stderr, "")
            self.assertEqual(loaded.stdout, alone.stdout)

    def test_what_an_import_sets_is_set_for_a_later_module(self):
        imports = ["import also_up", "import usual, strict", "import via", "import up, via", "import unit",
                   "import local, reads", "import money", "from money import euro",
                   "import importlib\nimportlib.import_module('up')",
                   "import up, decimal\ndecimal.getcontext().rounding = 'ROUND_DOWN'\nimport up"]
        for line, (first, second) in itertools.product(imports, [(OWN, ""), ("", OWN)]):
            self.expect_as_if_alone(first + EVERYTHING, second + line)

    def test_what_builds_on_the_context_is_repeated_on_the_same_one_and_refused_on_another(self):
        for line in "import more", "import whole":
            self.expect_as_if_alone(line, line)
            self.assertIn("import it before prec is set", self.load(line, OWN + line).stderr)

    def test_the_default_context_can_still_be_changed(self):
        self.expect_as_if_alone("", "import decimal, money\ndecimal.DefaultContext.prec = 7")


if __name__ == "__main__":
    unittest.main()
