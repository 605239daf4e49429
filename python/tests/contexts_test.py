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
    "bare.py": "from decimal import *\nsetcontext(Context(prec=12, traps=[]))",
    "clear.py": "from decimal import *\ngetcontext().clear_traps()",
    "copied.py": "from decimal import *\nmine = getcontext().copy()\nmine.prec = 7\nsetcontext(mine)",
    "back.py": "from decimal import *\nold = getcontext()\nsetcontext(Context(prec=3))\nsetcontext(old)",
    "within.py": "from decimal import *\nwith localcontext() as inner:\n    inner.prec += 2\n    import up",
    "least.py": "from decimal import *\nif getcontext().prec < 20:\n    getcontext().prec = 20",
    "later.py": "from decimal import *\nFOUND = getcontext().prec\nif FOUND < 20:\n    import usual",
    "range.py": "from decimal import *\ngetcontext().Emax = getcontext().prec * 10",
    "lax.py": "from decimal import *\nif getcontext().traps[FloatOperation]:\n    import clear",
    "keeps.py": "from decimal import *\nCONTEXT = Context(prec=12)\nsetcontext(CONTEXT)",
    "takes.py": "from decimal import *\nCONTEXT = getcontext()\nCONTEXT.prec = 12",
    "offers.py": "from decimal import *\nCONTEXT = Context(prec=12)",
    "default.py": "from decimal import *\nDefaultContext.prec = 12",
    "threads.py": "from decimal import *\nDefaultContext.prec = 12\nsetcontext(DefaultContext)",
    "fresh.py": "from decimal import *\nDefaultContext.prec = 12\nsetcontext(Context())",
    "once.py": "import functools\nfrom decimal import *\n@functools.cache\ndef context():\n"
               "    made = getcontext().copy()\n    made.rounding = ROUND_UP\n"
               "    made.traps = dict.fromkeys(made.traps, False)\n    return made",
    "calls.py": "import decimal, once\ndecimal.setcontext(once.context())",
}
OWN = ("import decimal; c = decimal.getcontext(); c.prec = 9; c.rounding = 'ROUND_FLOOR'\n"
       "c.traps[decimal.FloatOperation] = True\n")
EVERYTHING = ("import up, also_up, usual, via, strict, local, reads, unit, money.cents, money.euro\n"
              "import decimal; decimal.getcontext().Emax = 99")
SHOW = """
import contextvars, decimal
decimal.getcontext()
print(sorted((each.name, str(value)) for each, value in contextvars.copy_context().items()
             if not each.name.startswith('tagwarden')))
"""
LOAD = """
import sys, pathlib
from tagwarden._sharing import load_module
for module in [load_module(pathlib.Path(name)) for name in sys.argv[2:]]:
    module.context.run(exec, sys.argv[1], {})
"""
HANDLERS = """
from tagwarden import Federate, _import_hook
import contextvars, sys
line, show = sys.stdin.read().split("---")
Federate._context = contextvars.copy_context()
first, second, restarted = (Federate._new_context() for _ in range(3))
for context in first, second, second:
    context.run(exec, line, {})
if _import_hook.LATE in first:
    restarted.run(_import_hook.restore_imports, first.run(_import_hook.save_imports))
for context in first, second, restarted:
    context.run(exec, show, {})
restarted.run(exec, line + show, {})
"""


class ContextsTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "money").mkdir()
        for name, text in FILES.items():
            (self.folder / name).write_text(text)

    def python(self, *arguments, given=None):
        return subprocess.run([sys.executable, "-B", *arguments], cwd=self.folder, capture_output=True,
                              text=True, input=given)

    def load(self, first, second, then=SHOW):
        (self.folder / "first.py").write_text(first + "\n# The first.")
        (self.folder / "second.py").write_text(second)
        return self.python("-c", LOAD, then, "first.py", "second.py")

    def expect_as_if_alone(self, first, second):
        with self.subTest(first=first, second=second):
            loaded = self.load(first, second)
            alone = [self.python("-c", module + SHOW) for module in (first, second)]
            self.assertEqual("".join(each.stderr for each in (loaded, *alone)), "")
            self.assertEqual(loaded.stdout, "".join(each.stdout for each in alone))

    def test_what_an_import_sets_is_set_for_a_later_module(self):
        imports = ["import also_up", "import usual, strict", "import via", "import up, via", "import unit",
                   "import local, reads", "import money", "from money import euro",
                   "import importlib\nimportlib.import_module('up')",
                   "import up, decimal\ndecimal.getcontext().rounding = 'ROUND_DOWN'\nimport up"]
        for line, (first, second) in itertools.product(imports, [(OWN, ""), ("", OWN)]):
            self.expect_as_if_alone(first + EVERYTHING, second + line)

    def test_what_builds_on_the_context_is_repeated_on_the_same_one_and_refused_on_another(self):
        for line in "import more", "import least", "import later", "import range", "import lax":
            self.expect_as_if_alone(line, line)
            setting = "the trap FloatOperation" if "lax" in line else "prec"
            for first, second in (line, OWN + line), (OWN + line, line):
                with self.subTest(first=first):
                    self.assertIn(f"import it before {setting} is set", self.load(first, second).stderr)

    def test_a_context_that_a_file_installs_is_installed_for_a_later_module(self):
        untrapped = "import decimal; decimal.getcontext().clear_traps()\n"
        for name in "whole", "bare", "clear", "copied", "back", "within":
            for first, second in ("", ""), (OWN, ""), ("", OWN), (untrapped, ""):
                self.expect_as_if_alone(f"{first}import {name}", f"{second}import {name}")

    def test_a_context_that_a_file_keeps_is_each_modules_own(self):
        for start in ("import keeps as kept", "import takes as kept",
                      "import decimal, offers as kept\ndecimal.setcontext(kept.CONTEXT)"):
            for change in ("kept.CONTEXT.prec -= 8", "import decimal\ndecimal.getcontext().prec = 4",
                           "kept.CONTEXT.clear_traps()"):
                self.expect_as_if_alone(start, f"{start}\n{change}")
                self.expect_as_if_alone(f"{start}\n{change}", start)

    def test_a_context_that_a_shared_function_makes_once_keeps_its_settings(self):
        install = "import decimal, once\ndecimal.setcontext(once.context())"
        uses = [install, "import calls", "import once\nonce.context()",
                f"{install}\ndecimal.getcontext().prec = 4",
                "import decimal, once\ndecimal.getcontext().prec = int(once.context().quantize(\n"
                "    decimal.Decimal('12.5'), 1))"]
        for first, second in itertools.product(uses, repeat=2):
            self.expect_as_if_alone(first, second)

    def test_a_kept_context_itself_is_a_global_like_any_other(self):
        for name in "keeps", "takes", "offers":
            modules = [f"import {name}", f"import {name}\n{name}.CONTEXT.prec = 4"]
            for first, second in itertools.permutations(modules):
                loaded = self.load(first, second, then=f"import {name}\nprint({name}.CONTEXT.prec)")
                self.assertEqual(loaded.stdout, "4\n4\n", loaded.stderr)

    def test_the_use_of_a_context_that_may_be_another_modules_is_refused(self):
        for use in "takes.CONTEXT.prec = 4", "print(takes.CONTEXT.prec)":
            loaded = self.load("import whole, takes", f"import takes\n{use}")
            self.assertIn("use decimal.getcontext() instead", loaded.stderr)

    def test_the_default_context_is_changed_for_the_modules_that_import_the_change(self):
        used = "import decimal; decimal.Decimal(1)\n"
        for name in "default", "threads", "fresh":
            self.expect_as_if_alone(f"import {name}", "")
            self.expect_as_if_alone("", f"import {name}")
            for first, second in itertools.product(["", used], repeat=2):
                self.expect_as_if_alone(f"{first}import {name}", f"{second}import {name}")

    def test_what_a_handlers_import_sets_is_set_once_for_each_federate_and_outlives_a_restart(self):
        lines = [f"import {name}\n" for name in ("up", "via", "more", "whole", "copied", "unit", "usual",
                                                 "money.euro", "least", "back", "local", "keeps")]
        for line in *lines, "import decimal\nwith decimal.localcontext():\n    import up\n":
            with self.subTest(line):
                (self.folder / "first.py").write_text(OWN)
                loaded = self.python("-c", LOAD, HANDLERS, "first.py", given=f"{line}---{SHOW}")
                alone = self.python("-c", OWN + line + SHOW)
                self.assertEqual(loaded.stdout, 4 * alone.stdout, loaded.stderr)

    def test_the_default_context_can_still_be_changed(self):
        self.expect_as_if_alone("", "import decimal, money\ndecimal.DefaultContext.prec = 7")


if __name__ == "__main__":
    unittest.main()
