"""Follows one runbook as written, on the practice federation, with the program in the build folder."""

import sys
import unittest

from scratch import RUNBOOKS, ScratchTest


class RunbookTest(ScratchTest):
    def test_the_commands_print_what_the_page_says(self):
        page = RUNBOOKS / f"{sys.argv[1]}.md"
        self.assertIn(f"]({page.name})", (RUNBOOKS / "README.md").read_text())
        self.assertIn("\n## If it goes wrong\n", page.read_text())
        self.practise(page)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
