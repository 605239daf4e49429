"""Checks every page's links, commands and code. package_test.py runs the tutorial."""

import ast
import functools
import json
import re
import subprocess
import tomllib
import unittest

from pages import anchors_of, blocks_of, spans_of
from scratch import BUILD, SOURCE, ScratchTest

MANUAL = sorted(SOURCE.glob("docs/**/*.md"))
JOURNAL = sorted(SOURCE.glob("journal/*.md"))
FOLDERS = ["bench", "examples", "packaging", "python", "tests"]
PAGES = [SOURCE / "README.md", *MANUAL, *(page for name in FOLDERS for page in (SOURCE / name).rglob("*.md"))]
BLOCKS = [block for page in PAGES for block in blocks_of(page)]


@functools.cache
def help_of(*command):
    return subprocess.check_output([BUILD / "bin/tagwarden", *command, "--help"], text=True)


def commands(*above):
    return re.findall(r"^  ([a-z-]+)  ", help_of(*above).partition("Subcommands:")[2], re.M)


def links_of(page):
    links = [span.attrs.get("href") or span.attrs.get("src") for span in spans_of(page)]
    return [link for link in links if link and "://" not in link]


class ManualTest(ScratchTest):
    def test_every_link_leads_somewhere(self):
        broken = []
        for page in [*PAGES, SOURCE / "CHANGELOG.md", *JOURNAL]:
            for link in links_of(page):
                path, _, anchor = link.partition("#")
                target = page.parent / path if path else page
                if not target.exists() or anchor and anchor not in anchors_of(target):
                    broken.append(f"{page}: {link}")
        self.assertFalse(broken, "\n".join(broken))

    def test_the_index_has_every_page_and_the_reference_every_command(self):
        indexes = [page for page in MANUAL if page.name == "README.md"]
        listed = {(index.parent / link).resolve() for index in indexes for link in links_of(index)}
        self.assertEqual(set(MANUAL) - listed, set())
        reference = (SOURCE / "docs/commands.md").read_text()
        self.assertEqual(set(re.findall(r"^\| `([a-z-]+)", reference, re.M)), set(commands()))

    def test_every_command_line_has_only_options_that_exist(self):
        texts = [block.text.replace("\\\n", "") for block in BLOCKS if block.language in ("sh", "console")]
        texts += [span.content for page in PAGES for span in spans_of(page) if span.type == "code_inline"]
        uses = re.findall(r"(?:^|bin/|[$|(] ?|  |tagwarden )tagwarden ([a-z][a-z-]*)([^|#;&)\n]*)",
                          "\n".join(texts).replace("-u tagwarden", " "), re.M)
        self.assertGreater(len(uses), 30)
        for command, arguments in uses:
            with self.subTest(f"tagwarden {command}{arguments}"):
                self.assertIn(command, commands())
                path = [command, *set(arguments.split()[:1]).intersection(commands(command))]
                options = set(re.findall(r"--[a-z-]+", arguments))
                self.assertEqual(options - set(re.findall(r"--[a-z-]+", help_of(*path))), set())

    def test_every_help_has_an_example_and_its_exit_codes(self):
        for command in commands():
            for path in [[command], *([command, below] for below in commands(command))]:
                with self.subTest(path):
                    self.assertRegex(help_of(*path), f"(?m)^Example: .*tagwarden {' '.join(path)}")
                    self.assertRegex(help_of(*path), "(?m)^Exit codes: 0 ")

    def test_a_mistyped_command_or_option_is_refused(self):
        def attempt(*arguments):
            return subprocess.run([BUILD / "bin/tagwarden", *arguments], capture_output=True, text=True)

        self.assertIn("stauts", attempt("stauts").stderr)
        for command in ["stauts", *commands()]:
            self.assertEqual(attempt(command, "--no-such-option").returncode, 1, command)

    def test_every_block_parses(self):
        def parse_json(text):
            return json.loads(text) if "\n " in text else [json.loads(line) for line in text.splitlines()]

        def parse_shell(text):
            subprocess.run(["bash", "-n"], input=text, text=True, check=True)

        parsers = {"toml": tomllib.loads, "python": ast.parse, "json": parse_json, "sh": parse_shell}
        for block in BLOCKS:
            if block.language in parsers:
                with self.subTest(block.place):
                    parsers[block.language](block.text)

    def test_every_whole_module_compiles(self):
        modules = [block for block in BLOCKS if block.language == "cpp" and "TAGWARDEN_MODULE" in block.text
                   and "#include <tagwarden/module.hpp>" in block.text]
        self.assertTrue(modules)
        for block in modules:
            with self.subTest(block.place):
                (self.folder / "module.cpp").write_text(block.text)
                self.shell(f"g++ -std=c++20 -fsyntax-only -I '{SOURCE}/include' module.cpp")


if __name__ == "__main__":
    unittest.main()
