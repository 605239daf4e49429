"""The page in a real browser, from signing in down to one tardy message and its incident's trace."""

import collections
import json
import unittest

from browser import MARKUP, BrowserRig
from rig import LATE, eventually


class PageTest(BrowserRig):
    def check_trace(self, trace, incident):
        """Every slice ends, after it began and inside the one around it, on a node that has a name."""
        events = trace["traceEvents"]
        names = {event["pid"]: event["args"]["name"] for event in events if event["ph"] == "M"}
        stacks, reached, outermost = collections.defaultdict(list), {}, collections.Counter()
        for event in (event for event in events if event["ph"] != "M"):
            track = (names[event["pid"]], event["cat"], event["id2"]["local"])
            self.assertGreaterEqual(event["ts"], reached.get(track, 0))
            reached[track] = event["ts"]
            if event["ph"] == "b":
                outermost[event["cat"]] += not stacks[track]
                stacks[track].append(event["name"])
            else:
                self.assertEqual(stacks[track].pop(), event["name"])
        self.assertFalse(any(stacks.values()))
        self.assertEqual([outermost[kind] for kind in ("incident", "timeout", "tardy")],
                         [1, incident["timeouts"], incident["tardy"]])

    def incidents(self):
        return json.loads(self.tagwarden("incidents", self.data, "--json"))["incidents"]

    def make_an_incident(self):
        """In a run of its own, which lasts as long as that takes."""
        up = self.up("--nodes=3", f"{LATE},at=0s", name=MARKUP)
        eventually("tardy messages", lambda: any(incident["tardy"] >= 30 for incident in self.incidents()))
        up.terminate()
        self.assertEqual(up.wait(), 0)

    def test_from_the_token_down_to_a_tardy_message(self):
        self.make_an_incident()
        up = self.up(name=MARKUP)
        self.browser.get(f"http://127.0.0.1:{self.ports[2]}/")
        self.element("#token").send_keys("wrong\n")
        eventually("a refusal", self.element("#refused").is_displayed)
        self.browser.get_log("browser")
        self.browser.get(f"http://127.0.0.1:{self.ports[1]}/#token={self.token()}")

        self.await_text("#node-count", "3 up")
        self.assertNotIn(self.token(), self.browser.current_url)
        self.assertEqual(self.texts("h1"), [MARKUP])
        self.assertEqual(self.texts("h1 *"), [])
        self.assertEqual(self.texts("#graph .name"), ["drain", "late", "merger", "prompt"])
        self.await_text("#graph .class", "beat within 150 ms")
        self.await_text("#budgets b", "%")
        self.element("#why-name").send_keys("merger\n")
        self.await_text("#why h3", "merger: ")

        # A busy host may add incidents of its own, or take the blame for this one.
        def largest_as_the_command_has_it():
            for incident in self.incidents()[:1]:
                counts = f"{incident['timeouts']} timeouts, {incident['tardy']} tardy"
                cause = f"{incident['node_name']}: {incident['cause']}"
                for place, row in enumerate(self.texts("#incidents .row")):
                    if incident["tardy"] >= 10 and counts in row and cause in row:
                        return incident, place
        incident, place = eventually("the incident", largest_as_the_command_has_it)
        self.element(f"#incidents .row:nth-child({place + 1})").click()
        self.await_text("#records-note", f" of {incident['tardy']}.")
        self.element("#records .row:nth-child(3)").click()
        records = map(json.loads, self.tagwarden("incidents", self.data, "--list=1", "--json").splitlines())
        third = [record for record in records if record["kind"] == "tardy"][2]
        intended, delivered, verdict = self.texts("#record dd")[:3]
        self.assertEqual([round(1e9 * float(text.split()[0])) for text in (intended, delivered)],
                         [third["intended"]["time_ns"], third["delivered"]["time_ns"]])
        self.assertEqual(verdict, third["verdict"])
        self.assertIn("late to merger: 1 connection", self.texts(".edge.blamed"))

        self.element("#export").click()
        # The browser makes an empty file of that name, and then moves the whole download over it.
        file = eventually("the trace", lambda: next(
            (file for file in self.folder.glob("incident-*.json") if file.stat().st_size), None))
        self.check_trace(json.loads(file.read_text()), incident)
        self.check_trace(json.loads(self.tagwarden("incidents", self.data, "--trace=1")), incident)
        self.assertEqual(self.browser.get_log("browser"), [])

        up.terminate()
        self.assertEqual(up.wait(), 0)
        self.await_text("#health", "No news from this node")


if __name__ == "__main__":
    unittest.main()
