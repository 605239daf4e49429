"""The page's figures in a real browser, while work is very late or is not done at all."""

import re
import time
import unittest

from browser import BrowserRig
from rig import BUILD, eventually

BRAKES = """
federate.guard = { type = "Guard", count = 4, optional = ["seen"], pin = 0 }
federate.drive = { type = "Drive", count = 4, pin = 1 }
connect = [{ from = "guard", to = "drive" }]
budget.avoid = { federates = "drive", within = "400ms" }
"""


class FiguresTest(BrowserRig):
    def write_federation(self, name="trial"):
        file = self.folder / "federation.toml"
        file.write_text(f'module = "{BUILD / "lib" / "troubled.so"}"\n{BRAKES}')
        return file

    def launch(self, fault):
        self.plan_nodes(3)
        for node in range(3):
            self.run_node(node, f"--fault={fault}")
        for process in self.nodes.values():
            eventually("a node", lambda: "ready on" in process.log.read_text())
        self.opened_at = time.monotonic()
        self.sign_in(0)

    def figures(self):
        """The median lag, the p99.9 and the share on time."""
        return self.texts("#budgets .figures b") or [""] * 3

    def test_a_lag_of_over_ten_seconds_is_shown_as_such(self):
        self.launch("at=0s,federates=guard,delay=21s")
        eventually("a median of 20 to 40 s", lambda: re.fullmatch(r"≈ [23]\d s", self.figures()[0]))

    def test_work_that_is_not_done_shows_in_the_percentiles_and_on_its_class(self):
        self.launch("at=0s,federates=guard[0..0],delay=1h")
        self.await_text("#graph .class.late", "1 overdue")
        eventually("the percentiles",
                   lambda: self.figures()[0].startswith("≈") and self.figures()[1] == "overdue")

    def click_box(self, name):
        self.browser.execute_script(
            "[...document.querySelectorAll('#graph .class')]"
            ".find((box) => box.querySelector('.name').textContent === arguments[0]).onclick()", name)

    def test_an_overdue_box_answers_in_view_about_the_member_that_is_overdue(self):
        self.browser.set_window_size(1000, 500)
        self.launch("at=0s,federates=guard[2..2],delay=1h")
        eventually("both boxes", lambda: len(self.texts("#graph .class.late")) == 2)
        self.await_text("#trouble-list", "drive[2]")
        self.click_box("drive")
        self.await_texts("#why-answer h3", ["drive[2]: starved"])
        top, bottom, height = self.browser.execute_script(
            "const { top, bottom } = document.querySelector('#why-answer h3').getBoundingClientRect();"
            "return [top, bottom, innerHeight]")
        self.assertTrue(0 <= top < bottom <= height, (top, bottom, height))

        self.browser.execute_cdp_cmd("Network.enable", {})
        self.browser.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/api/why*"]})
        eventually("the failure", lambda: self.texts("#why-answer .bad"))
        self.assertEqual(self.texts("#why-answer .bad"), ["The node that serves this page does not answer."])

    def test_a_share_claims_no_longer_a_span_than_was_measured(self):
        self.launch("at=0s,federates=guard[0..0],delay=1ms")
        label = eventually("a share", lambda: [text for text in self.texts("#budgets small")
                                               if "on time" in text])[0]
        self.assertLessEqual(int(re.search(r"last (\d+) s", label)[1]), time.monotonic() - self.opened_at + 2)

    def test_why_knows_of_every_late_member_and_blames_the_right_thing(self):
        self.launch("at=0s,federates=guard[0..2],delay=180ms")
        file = self.folder / "federation.toml"
        file.write_text(file.read_text().replace("400ms", "100ms"))
        self.tagwarden("apply", file, "--cluster", self.cluster, "--timeout=90s")
        self.await_text("#trouble-list", "BUDGET MISSED")
        for member in range(3):
            for name in f"drive[{member}]", f"guard[{member}]":
                self.element("#why-name").clear()
                self.element("#why-name").send_keys(name + "\n")
                self.await_text("#why-answer h3", name)
                self.await_text("#why-answer .warn", f"guard[{member}] runs 180ms behind")

    def test_an_apply_shows_with_its_version_and_its_budget(self):
        self.launch("at=0s,federates=guard[0..0],delay=1ms")
        self.await_text("#budgets", "within 400 ms")
        file = self.folder / "federation.toml"
        file.write_text(file.read_text().replace("400ms", "300ms"))
        self.tagwarden("apply", file, "--cluster", self.cluster, "--timeout=90s")
        self.await_text("#clock", "settings version 1")
        self.await_text("#budgets", "within 300 ms")

        for node in range(3):
            self.kill(node)
        self.run_node(0)
        self.await_text("#node-count", "2 down")
        self.await_text("#budgets", "a second")
        self.assertNotIn("400 ms", self.element("body").text)
        self.await_text("#clock", "settings unknown")
        for node in 1, 2:
            self.run_node(node)
        eventually("the budget", lambda: "within 300 ms" in self.element("#budgets").text)

    def test_the_graph_has_no_settings_while_the_page_has_no_reading(self):
        self.launch("at=0s,federates=guard[0..0],delay=1ms")
        self.await_text("#graph text.badge", "avoid within 400 ms")
        self.kill(0)
        self.await_text("#health", "No news")
        self.assertEqual(self.texts("#graph .setting"), [])

    def test_parts_of_a_graph_stand_close_with_the_tightest_budget_first(self):
        self.launch("at=0s,federates=guard[0..0],delay=1ms")
        # Two chains side by side, of which one forks.
        edges = [(0, 1), (1, 2), (3, 6), (4, 6), (5, 6), (6, 7), (7, 8)]
        outline = {"classes": [{"rank": rank, "budgets": [0] * (rank == 8)} for rank in range(9)],
                   "edges": [{"from": one, "to": other} for one, other in edges],
                   "budgets": [{"within_ms": 40}]}
        heights = self.browser.execute_async_script(
            "const [outline, done] = arguments;"
            "import('./layout.js').then(({ layOut }) => done(layOut(outline).places.map(({ y }) => y)))",
            outline)
        self.assertLess(max(heights[3:]), min(heights[:3]))
        self.assertLess(max(heights), 4 * 80)

    def test_a_share_of_nothing_is_red_though_no_leader_says_so(self):
        self.launch("at=0s,node=all,cut=1h")
        eventually("a red share", lambda: self.texts("#budgets .figures b.bad") == ["0%"])

    def test_a_host_whose_clock_has_stepped_is_shown_to_be_off(self):
        self.launch("at=5s,node=2,skew=-500ms")
        eventually("the offset", lambda: any(
            re.fullmatch(r"[-−](49\d|50\d) ms", text) for text in self.texts("#nodes tr:nth-child(3) td")))


if __name__ == "__main__":
    unittest.main()
