"""The Debian packages, unpacked into a scratch root."""

import unittest

from scratch import BUILD, ScratchTest


class PackageTest(ScratchTest):
    def unpack(self):
        self.shell(f"""cpack --config '{BUILD}/CPackConfig.cmake' -B "$PWD/packages"
                       for package in packages/*.deb; do dpkg-deb -x "$package" root; done""")
        self.use(self.folder / "root/usr")

    def check_the_unit_and_its_user(self):
        self.shell("mkdir root/etc && cp /lib/systemd/system/*.target root/usr/lib/systemd/system")
        self.assertEqual(self.shell("systemd-analyze verify --root=root tagwarden@quay.service"), "")
        self.assertIn("Creating user 'tagwarden'", self.shell("systemd-sysusers --dry-run --root=$PWD/root"))

    def check_the_dependencies(self):
        depends = self.shell("dpkg-deb -f packages/tagwarden_*.deb Depends")
        self.assertIn("libssl3", depends)
        self.assertNotRegex(depends, "python|-dev")

    def test_packages(self):
        self.unpack()
        self.check_the_dependencies()
        self.check_the_unit_and_its_user()


if __name__ == "__main__":
    unittest.main()
