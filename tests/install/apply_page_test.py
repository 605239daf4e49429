"""The page on apply, as written, with the program in the build folder."""

import unittest

from scratch import BUILD, SOURCE, ScratchTest


class ApplyPageTest(ScratchTest):
    def test_change_a_setting(self):
        self.use(BUILD)
        self.follow(SOURCE / "docs/apply.md")
        self.shell("tagwarden stop --cluster quay-data/cluster.toml")
        self.shell("tagwarden verify quay-data && tagwarden replay quay-data --module quay.py")
        self.shell("tagwarden up quay.toml --data quay-data --for 200ms")
        self.shell("sed -i 's/cents = 6/cents = 5/' quay.toml")
        self.assertIn("account[0] has a change in its params",
                      self.shell("tagwarden up quay.toml --data quay-data --for 200ms", 1))


if __name__ == "__main__":
    unittest.main()
