"""Follows one runbook as written, on the practice federation, with the program in the build folder."""

import shutil
import sys
import unittest

from scratch import BUILD, SOURCE, ScratchTest

RUNBOOKS = SOURCE / "docs/runbooks"


class RunbookTest(ScratchTest):
    def test_the_commands_print_what_the_page_says(self):
        page = RUNBOOKS / f"{sys.argv[1]}.md"
        self.assertIn(f"]({page.name})", (RUNBOOKS / "README.md").read_text())
        self.assertIn("\n## If it goes wrong\n", page.read_text())
        self.use(BUILD)
        self.folder = shutil.copytree(RUNBOOKS / "practice", self.folder / "practice")
        self.follow(RUNBOOKS / "README.md")
        self.follow(page)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
