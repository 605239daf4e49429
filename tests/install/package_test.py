"""A new user's first hour: the Debian packages, unpacked into a scratch root, and the manual as written."""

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

    def test_the_packages_and_the_manual_in_them(self):
        self.unpack()
        self.check_the_dependencies()
        self.check_the_unit_and_its_user()
        manual = self.folder / "root/usr/share/doc/tagwarden/manual"
        self.assertIn("# Known issues", (manual.parent / "README.md").read_text())
        self.assertIn("Upgrading", (manual.parent / "CHANGELOG.md").read_text())
        self.follow(manual / "tutorial.md")
        self.follow(manual / "deploy.md")


if __name__ == "__main__":
    unittest.main()
