"""The page's files on made-up answers: 1,000 nodes, 100 classes and 300 incidents, all named in markup."""

import functools
import http.server
import json
import random
import ssl
import threading
import unittest
from urllib.parse import parse_qs, urlsplit

from selenium.webdriver import ActionChains, Keys

from browser import MARKUP, BrowserRig
from rig import ROOT

NODES, CLASSES, INCIDENTS, RECORDS = 1000, 100, 300, 200
DOWN, TROUBLED = 777, 888


def answers():
    dice = random.Random(1)
    ends = {(dice.randrange(CLASSES), dice.randrange(CLASSES)) for _ in range(200)}
    node = {"state": "up", "note": "", "restart_risk": "", "leads": 2, "copies": 6, "federates": 200,
            "backlog": 3, "quota_used": 0.01, "skew_ms": 0.1, "sent_per_second": 5e6}
    nodes = [node | {"lag_ms": dice.random()} for _ in range(NODES)]
    nodes[DOWN] = {"state": "down", "note": MARKUP}
    nodes[TROUBLED] |= {"state": "troubled", "note": "shard 3 is out of room", "restart_risk": "it is needed"}
    incidents = [{"key": str(one), "cause": "network", "node": one, "node_name": MARKUP, "timeouts": 1,
                  "other_nodes": [], "tardy": RECORDS, "from_s": 990 - 3 * one, "until_s": 991 - 3 * one}
                 for one in range(INCIDENTS)]
    troubles = [{"kind": "overdue", "text": MARKUP, "advice": MARKUP, "federate": MARKUP}] * 500
    tag = {"time_ns": 10**9, "microstep": 2}
    return {
        "outline": {
            "name": MARKUP, "federates": 200_000, "shards": 2000, "served_by": 0, "origin_s": 1.8e9,
            "nodes": [f"{MARKUP}{one}" for one in range(NODES)], "node_count": NODES,
            "budgets": [{"name": MARKUP, "within_ms": 40}],
            "classes": [{"name": MARKUP, "federates": 2000, "example": MARKUP, "rank": one, "kind": "sink",
                         "least_maxwait_ms": 5, "most_maxwait_ms": None, "budgets": [0] * (one % 9 == 0)}
                        for one in range(CLASSES)],
            "edges": [{"from": a, "to": b, "connections": 9, "delayed": a >= b} for a, b in sorted(ends)]},
        "live": {
            "process": "1", "troubles": troubles, "informed": [], "takeovers": [], "moves": [],
            "ready": True, "now_s": 1000, "round_s": 5, "recent_s": 10, "measured": True, "healthy": False,
            "budgets": [{"id": 0, "owed": 10**7, "on_time": 10**7 - 1, "per_second": 1e6, "p50_ms": 4,
                         "overdue": 0, "missed": False,
                         "p999_ms": 9, "rounds": [[405 + 5 * one, 4, 9, 0] for one in range(120)]}],
            "classes": [], "nodes": nodes, "incidents": incidents, "incident_count": 999, "has_older": True,
            "elsewhere": []},
        "incident": incidents[0] | {"edges": [], "records": [
            {"kind": "tardy", "input": MARKUP, "sender": MARKUP, "verdict": "network", "intended": tag,
             "delivered": tag, "passage": None, "clock_ns": 2 * 10**9, "shift_ns": 0, "node": 0, "entry": one}
            for one in range(RECORDS)]},
        "door": {"address": "127.0.0.1:1", "process": "1"},
    }


class Node(http.server.SimpleHTTPRequestHandler):
    answers = answers()

    def do_GET(self):
        answer = self.answers.get(self.path.split("?")[0].split("/")[-1])
        if not answer:
            return super().do_GET()
        key = parse_qs(urlsplit(self.path).query).get("key")
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(answer | {"key": key[0]} if key else answer).encode())

    def log_message(self, *_):
        pass


class LargePageTest(BrowserRig):
    tls = True

    def setUp(self):
        super().setUp()
        node = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(Node, directory=ROOT / "src/tools/web/page"))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.give_site_certificate("node0"))
        node.socket = context.wrap_socket(node.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        self.browser.get(f"https://127.0.0.1:{node.server_port}/#token=any")
        self.await_text("#node-count", "1 down, 1 troubled, 998 up")

    def press(self, *keys):
        ActionChains(self.browser).send_keys(*keys).perform()
        return self.browser.switch_to.active_element

    def test_the_worst_node_comes_first_and_no_name_becomes_markup(self):
        self.assertEqual(len(self.texts("#tiles span")), NODES)
        self.assertEqual(len(self.texts("#nodes tr")), 12)
        self.assertEqual(self.texts("#nodes b")[0], f"{MARKUP}{DOWN}")
        self.element("#node-search").send_keys(";512")
        self.assertEqual(self.texts("#nodes b"), [f"{MARKUP}512"])
        self.assertIn("99.999%", self.texts("#budgets b"))
        self.assertEqual(len(self.texts("#graph .class")), CLASSES)
        self.assertEqual(self.texts("#troubles li p:first-child"), [MARKUP] * 6)
        self.await_text("#trouble-count", "of 500")

        self.element("#incidents .row").click()
        self.await_text("#record dd", "1.000 s + 2 microsteps")
        self.await_text("#record dd", MARKUP)
        self.assertEqual(self.texts("main img, h1 img"), [])
        self.assertEqual(self.browser.get_log("browser"), [])

    def test_a_phone_shows_each_verdict_with_the_name_that_it_is_about(self):
        self.become_a_phone()
        self.element("#incidents .row").click()
        self.await_text("#record dd", MARKUP)
        self.element("#node-search").send_keys(f";{TROUBLED}")
        on_screen = self.browser.execute_script("""
            document.getElementById("nodes").scrollIntoView();
            const inside = ({ left, right, top, bottom }) =>
              left >= 0 && right <= 375 && top >= 0 && bottom <= 667 && right > left;
            return [...document.querySelectorAll("#nodes td, header *")]
              .filter((one) => inside(one.getBoundingClientRect())).map((one) => one.textContent).join()""")
        for part in (f";{TROUBLED}", "Not safe to restart: it is needed", "shard 3 is out of room",
                     self.texts("#health")[0], f"from {MARKUP}0"):
            self.assertIn(part, on_screen)
        self.assertEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), 375)

    def test_a_nodes_note_stands_beside_its_restart_verdict(self):
        row = self.texts("#nodes tr")[1]
        self.assertIn("shard 3 is out of room", row)
        self.assertIn("Not safe to restart: it is needed", row)

    def test_a_list_is_one_tab_stop_and_escape_closes_an_incident(self):
        self.element("#range").send_keys(Keys.TAB)
        chosen = self.press(Keys.DOWN, Keys.ENTER)
        self.assertEqual(chosen, self.element("#incidents .row:nth-child(2)"))
        self.await_text("#records-note", f"{RECORDS} of {RECORDS}.")
        self.element("#export").send_keys(Keys.TAB)
        record = self.press(Keys.END, Keys.UP, Keys.ENTER)
        self.assertEqual(record.get_attribute("aria-pressed"), "true")
        self.assertEqual(record, self.element(f"#records .row:nth-child({RECORDS - 1})"))
        self.assertEqual(self.press(Keys.TAB), self.element("#node-search"))
        self.assertEqual(len(self.texts("#graph [tabindex='0']")), 1)

        self.assertEqual(self.press(Keys.ESCAPE), chosen)
        self.assertFalse(self.element("#incident").is_displayed())
        self.assertEqual(self.texts("#record *, [aria-pressed=true], #timeline .chosen"), [])


if __name__ == "__main__":
    unittest.main()
