"""A new user's first hour: the Debian packages, unpacked into a scratch root, and the manual as written."""

import re
import time
import unittest

from pages import blocks_of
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

    def run_block(self, block, expected):
        """Each expected line must begin a printed line, in order. "..." stands for anything."""
        lines = [re.escape(line).replace(r"\.\.\.", ".*") for line in expected.splitlines() if line]
        give_up = time.monotonic() + (120 if "retry" in block.marks else 0)
        while True:
            try:
                printed = self.shell(f"{block.text}\necho $PWD >~/folder", int(block.marks.get("exit", 0)))
                self.assertRegex(printed, "(?m)" + r"[\s\S]*".join(f"^{line}" for line in lines), block.place)
                break
            except AssertionError:
                if time.monotonic() >= give_up:
                    raise
        self.folder = self.folder / self.shell("cat ~/folder").strip()

    def follow(self, page):
        blocks = blocks_of(page)
        self.assertTrue(any("run" in block.marks for block in blocks))
        for block, after in zip(blocks, blocks[1:] + blocks[:1]):
            if name := block.marks.get("file") or block.marks.get("append"):
                with open(self.folder / name, "w" if "file" in block.marks else "a") as file:
                    file.write(block.text)
            elif "background" in block.marks:
                process = self.start(block.text)
                self.assertTrue(any(line.startswith("ready") for line in process.stdout), block.place)
            elif "run" in block.marks:
                self.run_block(block, after.text if "output" in after.marks else "")

    def test_the_packages_and_the_manual_in_them(self):
        self.unpack()
        self.check_the_dependencies()
        self.check_the_unit_and_its_user()
        manual = self.folder / "root/usr/share/doc/tagwarden/manual"
        self.assertIn("## Known issues", (manual.parent / "README.md").read_text())
        self.assertIn("Upgrading", (manual.parent / "CHANGELOG.md").read_text())
        self.follow(manual / "tutorial.md")
        self.follow(manual / "deploy.md")


if __name__ == "__main__":
    unittest.main()
