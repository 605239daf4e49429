"""A federate's context is what it would be in a script, and if no other federate shared its process."""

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
SHOW = """
import contextvars, decimal
decimal.getcontext()
print(sorted((each.name, str(value)) for each, value in contextvars.copy_context().items()
             if not each.name.startswith('tagwarden')))
"""
LOAD = """
import sys, pathlib
from tagwarden._modules import Module
module = Module(pathlib.Path("first.py").absolute(), pathlib.Path.cwd(), None)
module.run()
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

    def test_a_top_level_leaves_what_a_script_would(self):
        names = [name.removesuffix(".py").replace("/", ".") for name in FILES]
        for start, name in itertools.product(["", OWN], names):
            with self.subTest(start=start, name=name):
                (self.folder / "first.py").write_text(module := f"{start}import {name}\n")
                loaded = self.python("-c", LOAD, SHOW)
                self.assertEqual(loaded.stdout, self.python("-c", module + SHOW).stdout, loaded.stderr)

    def test_what_a_handlers_import_sets_is_set_once_for_each_federate_and_outlives_a_restart(self):
        lines = [f"import {name}\n" for name in ("up", "via", "more", "whole", "copied", "unit", "usual",
                                                 "money.euro", "least", "back", "local", "keeps")]
        for line in *lines, "import decimal\nwith decimal.localcontext():\n    import up\n":
            with self.subTest(line):
                (self.folder / "first.py").write_text(OWN)
                loaded = self.python("-c", LOAD, HANDLERS, given=f"{line}---{SHOW}")
                alone = self.python("-c", OWN + line + SHOW)
                self.assertEqual(loaded.stdout, 4 * alone.stdout, loaded.stderr)


if __name__ == "__main__":
    unittest.main()
