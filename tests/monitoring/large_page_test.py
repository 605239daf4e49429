"""The page's files on made-up answers: 1,000 nodes, 100 classes and 300 incidents, all named in markup."""

import functools
import http.server
import json
import random
import threading
import unittest

from browser import MARKUP, BrowserRig
from rig import ROOT

NODES, CLASSES, INCIDENTS = 1000, 100, 300
DOWN = 777


def answers():
    dice = random.Random(1)
    ends = {(dice.randrange(CLASSES), dice.randrange(CLASSES)) for _ in range(200)}
    node = {"state": "up", "note": "", "restart_risk": "", "leads": 2, "copies": 6, "federates": 200,
            "backlog": 3, "quota_used": 0.01, "skew_ms": 0.1, "sent_per_second": 5e6}
    nodes = [node | {"lag_ms": dice.random()} for _ in range(NODES)]
    nodes[DOWN] = {"state": "down", "note": MARKUP}
    incidents = [{"key": str(one), "cause": "network", "node": one, "node_name": MARKUP, "timeouts": 1,
                  "tardy": 1, "from_s": 990 - 3 * one, "until_s": 991 - 3 * one} for one in range(INCIDENTS)]
    tag = {"time_ns": 10**9, "microstep": 2}
    return {
        "outline": {
            "name": MARKUP, "federates": 200_000, "shards": 2000, "served_by": 0, "origin_s": 1.8e9,
            "nodes": [f"{MARKUP}{one}" for one in range(NODES)],
            "budgets": [{"name": MARKUP, "within_ms": 40}],
            "classes": [{"name": MARKUP, "federates": 2000, "example": MARKUP, "rank": one, "kind": "sink",
                         "least_maxwait_ms": 5, "most_maxwait_ms": None, "budgets": [0] * (one % 9 == 0)}
                        for one in range(CLASSES)],
            "edges": [{"from": a, "to": b, "connections": 9, "delayed": a >= b} for a, b in sorted(ends)]},
        "live": {
            "ready": True, "now_s": 1000, "round_s": 5, "recent_s": 10, "measured": True, "healthy": False,
            "budgets": [{"id": 0, "released": 10**7, "on_time": 10**7 - 1, "per_second": 1e6, "p50_ms": 4,
                         "p999_ms": 9, "rounds": [[405 + 5 * one, 4, 9, 0] for one in range(120)]}],
            "classes": [], "nodes": nodes, "incidents": incidents, "incident_count": 999, "has_older": True},
        "incident": incidents[0] | {"edges": [], "records": [
            {"kind": "tardy", "input": MARKUP, "sender": MARKUP, "verdict": "network", "intended": tag,
             "delivered": tag, "passage": None, "clock_ns": 2 * 10**9, "shift_ns": 0, "node": 0}]},
    }


class Node(http.server.SimpleHTTPRequestHandler):
    answers = answers()

    def do_GET(self):
        if not self.path.startswith("/api/"):
            return super().do_GET()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(self.answers[self.path[len("/api/"):].split("?")[0]]).encode())

    def log_message(self, *_):
        pass


class LargePageTest(BrowserRig):
    def test_the_worst_node_comes_first_and_no_name_becomes_markup(self):
        node = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(Node, directory=ROOT / "src/web/page"))
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        self.browser.get(f"http://127.0.0.1:{node.server_port}/#token=any")

        self.await_text("#node-count", "1 down, 999 up")
        self.assertEqual(len(self.texts("#tiles span")), NODES)
        self.assertEqual(len(self.texts("#nodes tr")), 12)
        self.assertEqual(self.texts("#nodes b")[0], f"{MARKUP}{DOWN}")
        self.element("#node-search").send_keys(";512")
        self.assertEqual(self.texts("#nodes b"), [f"{MARKUP}512"])
        self.assertIn("99.999%", self.texts("#budgets b"))
        self.assertEqual(len(self.texts("#graph .class")), CLASSES)

        self.element("#incidents .row").click()
        self.await_text("#record dd", "1.000 s + 2 microsteps")
        self.await_text("#record dd", MARKUP)
        self.assertEqual(self.texts("main img, h1 img"), [])
        self.assertEqual(self.browser.get_log("browser"), [])


if __name__ == "__main__":
    unittest.main()
