"""The page in a real browser while nodes die and freeze, with and without TLS."""

import http.server
import itertools
import json
import re
import signal
import ssl
import threading
import time
import unittest

from selenium.webdriver.support.select import Select

from browser import BrowserRig
from rig import eventually, get


class Impostor(http.server.BaseHTTPRequestHandler):
    """Stands where a node stood, and repeats what another node tells strangers."""

    def do_GET(self):
        self.server.shown.append(self.headers.get("Authorization", ""))
        self.send_response(200 if self.path == "/door" else 401)
        self.end_headers()
        self.wfile.write(self.server.door.encode())

    def log_message(self, *_):
        pass


class Outages:
    def assert_no_old_reading(self, name):
        self.await_text("#silence", f"No news from {name}")
        shown = self.element("body").text
        for comfort in (" up", "Safe to restart", "Healthy", "%", "merger: ", "No timeouts"):
            self.assertNotIn(comfort, shown)

    def dies_with_all_in_reach(self):
        """On a busy host a node may miss the last reading, and then rightly gets no link."""
        self.kill(0)
        self.assert_no_old_reading("node0")
        if "down" not in self.element("#node-count").get_property("textContent"):
            return True
        self.run_node(0)
        self.sign_in(0)
        self.await_text("#node-count", "4 up")
        return False

    def test_a_serving_node_that_freezes_or_dies_leaves_no_old_reading_and_a_way_on(self):
        self.run_nodes(4)
        self.sign_in(0)
        self.await_text("#node-count", "4 up")
        self.await_text("#nodes td", "Safe to restart")
        self.await_text("#budgets b", "%")
        self.element("#why-name").send_keys("merger\n")
        self.await_text("#why h3", "merger: ")

        # What it knew before it froze is wrong by the time that it thaws.
        self.freeze(0)
        self.assert_no_old_reading("node0")
        self.freeze(3)
        time.sleep(2)
        self.record("#node-count")
        self.nodes[0].send_signal(signal.SIGCONT)
        self.await_text("#node-count", "1 down")
        self.assertEqual([text for text in self.recorded() if text and "down" not in text], [])
        self.nodes[3].send_signal(signal.SIGCONT)
        self.await_text("#node-count", "4 up")

        self.kill(0)
        self.assert_no_old_reading("node0")
        self.element("#why-name").send_keys("\n")
        self.await_text("#why", "does not answer")
        self.record("#clock")
        eventually("two more tries", lambda: len(self.recorded()) >= 2)
        self.assertEqual(self.texts("#why-answer"), ["The node that serves this page does not answer."])
        self.assert_no_old_reading("node0")
        self.run_node(0)
        self.await_text("#node-count", "4 up")
        self.browser.refresh()
        self.await_text("#node-count", "4 up")

        eventually("a last reading with every node in it", self.dies_with_all_in_reach)
        self.assertEqual(sorted(self.texts("#silence a")), ["node1", "node2", "node3"])
        self.browser.find_element("link text", "node2").click()
        self.await_text("#clock", "from node2")
        self.await_text("#nodes tr:first-child", "node0out of reach")
        self.assertEqual(self.browser.current_url, self.address(2))


class TlsOutageTest(Outages, BrowserRig):
    tls = True

    def test_two_dead_nodes_are_named_and_open_answers_follow_events(self):
        self.run_nodes(5)
        sender, receiver = self.copies_of("late"), self.copies_of("merger")
        victims = next(pair for pair in itertools.combinations(sorted(sender), 2)
                       if receiver[0] not in pair and not set(pair) < set(receiver))
        self.sign_in(receiver[0])
        self.await_text("#node-count", "5 up")
        self.element("#why-name").send_keys("late\n")
        self.await_text("#why h3", "late: running")

        for victim in victims:
            self.kill(victim)
        blame = f"node{victims[0]} and node{victims[1]}: unreachable"
        self.await_text("#incidents .row", blame)
        eventually("the same from the logs", lambda: blame in self.tagwarden("incidents", self.data))
        self.await_text("#why", "Cause: ")

        # It goes on growing after its list is full.
        self.click("#incidents button", blame)
        # On a busy host it has a few tardy messages too, and those are shown first.
        Select(self.element("#kind")).select_by_value("timeout")
        self.await_text("#records-note", "The first 200 of ")
        full = self.texts("#records-note")
        eventually("a higher count", lambda: self.texts("#records-note") != full)

    def test_the_browser_really_checks_certificates(self):
        self.run_nodes(2, without_site_certificate=[1])
        self.sign_in(0)
        self.await_text("#node-count", "2 up")
        # A scraper knows only the federation's authority, and the name that all nodes have.
        scraper = ssl.create_default_context(cafile=self.keys / "trusted.pem")
        for port in self.ports:
            self.assertEqual(get(port, "/metrics", self.bearer(), tls=scraper).status, 200)
        self.browser.get(self.address(1))
        self.assertIn("ERR_CERT_AUTHORITY_INVALID", self.browser.page_source)


class PlainOutageTest(Outages, BrowserRig):
    def test_whoever_takes_a_dead_nodes_port_learns_nothing_that_opens_another(self):
        self.run_nodes(3)
        self.sign_in(0)
        self.await_text("#node-count", "3 up")
        self.kill(0)
        impostor = http.server.ThreadingHTTPServer(("127.0.0.1", self.ports[0]), Impostor)
        impostor.shown, impostor.door = [], get(self.ports[1], "/door").text
        threading.Thread(target=impostor.serve_forever).start()
        try:
            eventually("the page to give up", self.element("#login").is_displayed)
        finally:
            impostor.shutdown()
            impostor.server_close()
        # A reload would run the impostor's code, which can read the tab's storage.
        stored = self.browser.execute_script("return Object.values(sessionStorage)")
        self.assertTrue(any(impostor.shown))
        self.run_node(0)
        for secret in impostor.shown + [f"Bearer {value}" for value in stored]:
            for port in self.ports:
                answer = eventually("the node", lambda: get(port, "/metrics", {"Authorization": secret}))
                self.assertEqual(answer.status, 401)

    def test_takeovers_are_listed_with_their_causes_on_the_page_and_by_incidents(self):
        self.run_nodes(4)
        home, *others = self.copies_of("late")
        self.sign_in(others[0])
        self.await_text("#node-count", "4 up")
        shard = self.shard_of("late")

        def takeovers():
            listed = json.loads(self.tagwarden("incidents", self.data, "--json"))["takeovers"]
            return [each for each in listed if each["shard"] == shard]

        def leader():
            return [f"node{home}", *(each["to"] for each in takeovers())][-1]

        eventually("the lead at home", lambda: leader() == f"node{home}")
        self.kill(home)
        eventually("another leader", lambda: leader() != f"node{home}")
        away = takeovers()[-1]
        self.assertIn(away["to"], [f"node{other}" for other in others])
        self.run_node(home)
        eventually("a handback", lambda: (takeovers()[-1]["to"], takeovers()[-1]["cause"])
                   == (f"node{home}", "the leader handed over"))

        # A busy host adds takeovers of its own, but each goes on from the one before.
        listed = takeovers()
        self.assertEqual([each["from"] for each in listed],
                         [f"node{home}", *(each["to"] for each in listed[:-1])])
        self.assertRegex(away["cause"], "^the leader('s process or connection ended| was late| was silent)$")
        lines = ["shard {shard} from {from} to {to}: {cause}".format_map(each) for each in listed]
        printed = re.findall(rf"(?m)^takeover: [0-9.]+ s, (shard {shard} .*)$",
                             self.tagwarden("incidents", self.data))
        self.assertEqual(printed[:len(lines)], lines)

        def shown():
            texts = [text.partition(" · ")[2] for text in reversed(self.texts("#takeover-list p"))]
            return [text for text in texts if text.startswith(f"shard {shard} ")]

        eventually(f"the page to show {lines}", lambda: shown()[:len(lines)] == lines)
        self.assertTrue(self.element("#takeovers").is_displayed())

    def test_a_serving_node_that_froze_briefly_asks_again_before_it_answers(self):
        self.run_nodes(4)

        def nodes():
            return self.live(self.ports[0]).get("nodes")

        eventually("a reading", nodes)
        for node in (0, 3):
            self.freeze(node)
        time.sleep(2.5)  # Long enough for a node that ran to call the other one down.
        self.nodes[0].send_signal(signal.SIGCONT)
        self.assertEqual(eventually("a new reading", nodes)[3]["state"], "down")

    def test_a_question_about_a_frozen_node_holds_nothing_else_up(self):
        self.run_nodes(4)
        frozen = self.copies_of("late")[0]
        port = self.ports[(frozen + 1) % 4]
        eventually("a reading", lambda: self.live(port).get("ready"))
        self.freeze(frozen)
        # Each waits seconds for that node.
        questions = [self.send(port, "/api/why?federate=late") for _ in range(6)]
        self.assertEqual(questions[0].getresponse().status, 200)
        self.assertEqual(get(port, "/api/live", self.bearer()).status, 200)
        questions[-1].sock.setblocking(False)
        self.assertRaises(BlockingIOError, questions[-1].sock.recv, 1)


if __name__ == "__main__":
    unittest.main()
