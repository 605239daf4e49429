"""Applied settings leave a sound history, and `up` applies an edit that follows them."""

import unittest

from scratch import RUNBOOKS, ScratchTest


class ApplyTest(ScratchTest):
    def test_applied_settings_outlast_a_stop(self):
        self.practise(RUNBOOKS / "change-a-setting.md")
        self.shell("sed -i 's/cents = 5/cents = 7/' federation.toml")
        self.shell("tagwarden apply federation.toml --cluster cluster.toml --timeout 1min")
        self.shell("tagwarden stop --cluster cluster.toml --timeout 1min")
        self.background.communicate()
        self.shell("tagwarden verify . && tagwarden replay . --module quay.py")
        self.shell("tagwarden up federation.toml --data . --for 200ms")
        self.shell("sed -i 's/cents = 7/cents = 5/' federation.toml")
        self.assertRegex(self.shell("tagwarden up federation.toml --data . --for 1s 2>&1"),
                         r"(?s)so it is applied.*params.cents.*7 -> 5")


if __name__ == "__main__":
    unittest.main()
