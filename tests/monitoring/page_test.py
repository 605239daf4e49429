"""The page in a real browser, from signing in down to one tardy message and its incident's trace."""

import collections
import json
import unittest

from browser import MARKUP, BrowserRig
from rig import LATE, eventually


class PageTest(BrowserRig):
    tls = True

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
        self.assertEqual(outermost["incident"], 1)
        # The federation runs, so a busy host may have added to the incident since it was listed.
        since = self.incidents()[0]
        self.assertEqual(since["node_name"], incident["node_name"])
        for kind, count in (("timeout", "timeouts"), ("tardy", "tardy")):
            self.assertIn(outermost[kind], range(incident[count], since[count] + 1))

    def incidents(self):
        return json.loads(self.tagwarden("incidents", self.data, "--json"))["incidents"]

    def filter_receivers(self, text):
        self.element("#receiver").clear()
        self.element("#receiver").send_keys(text)

    def make_an_incident(self):
        """In a run of its own, which lasts as long as that takes."""
        up = self.up("--nodes=3", f"{LATE},at=0s", name=MARKUP)
        eventually("tardy messages", lambda: any(incident["tardy"] >= 30 for incident in self.incidents()))
        up.terminate()
        self.assertEqual(up.wait(), 0)

    def test_an_incident_stays_open_through_an_apply_and_on_record_outside_the_range(self):
        self.give_site_certificate("node0")
        self.make_an_incident()
        self.up(name=MARKUP)
        self.sign_in(0)
        self.click("#incidents button")
        file = self.folder / "federation.toml"
        file.write_text(file.read_text().replace("150ms", "160ms"))
        self.tagwarden("apply", file, "--cluster", self.data / "cluster.toml", "--timeout=90s")
        self.await_text("#graph .class", "beat within 160 ms")
        self.assertTrue(self.element("#incident").is_displayed())

        self.browser.execute_script("const range = document.querySelector('#range');"
                                    "range.add(new Option('None', -60, true, true)); range.onchange()")
        self.await_text("#incident-count", "None in that time")

    def test_from_the_token_down_to_a_tardy_message(self):
        for node in range(3):
            self.give_site_certificate(f"node{node}")
        self.make_an_incident()
        up = self.up(name=MARKUP)
        self.browser.get(self.address(2))
        self.element("#token").send_keys("wrong\n")
        eventually("a refusal", self.element("#refused").is_displayed)
        self.browser.get_log("browser")
        self.sign_in(1)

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
                nodes = " and ".join([incident["node_name"], *incident["other_nodes"]])
                cause = f"{nodes}: {incident['cause']}"
                for row in self.texts("#incidents .row"):
                    if incident["tardy"] >= 10 and counts in row and cause in row:
                        return incident, row
        incident, listed = eventually("the incident", largest_as_the_command_has_it)
        self.click("#incidents .row", listed)
        self.await_text("#records-note", f" of {incident['tardy']}.")
        self.click("#records .row:nth-child(3)")
        records = map(json.loads, self.tagwarden("incidents", self.data, "--list=1", "--json").splitlines())
        third = [record for record in records if record["kind"] == "tardy"][2]
        intended, delivered, verdict = self.texts("#record dd")[:3]
        self.assertEqual([round(1e9 * float(text.split()[0])) for text in (intended, delivered)],
                         [third["intended"]["time_ns"], third["delivered"]["time_ns"]])
        self.assertEqual(verdict, third["verdict"])
        self.assertIn("late to merger: 1 connection", self.texts(".edge.blamed"))
        row = self.texts("#records .row span:nth-child(2)")[2]
        self.assertEqual(row, "late → merger.left")
        for typed in ("merger.left", row, "mer"):
            self.filter_receivers("merger.nothing")
            eventually("no record", lambda: not self.texts("#records .row"))
            self.filter_receivers(typed)
            self.await_text("#records .row", row)

        self.click("#export")
        # The browser makes an empty file of that name, and then moves the whole download over it.
        file = eventually("the trace", lambda: next(
            (file for file in self.folder.glob("incident-*.json") if file.stat().st_size), None))
        self.check_trace(json.loads(file.read_text()), incident)
        self.check_trace(json.loads(self.tagwarden("incidents", self.data, "--trace=1")), incident)
        self.assertEqual(self.browser.get_log("browser"), [])

        up.terminate()
        self.assertEqual(up.wait(), 0)
        self.await_text("#health", "No news")

    def test_stalled_federates_turn_the_verdict_and_leave_no_green_share(self):
        self.run_nodes(1)
        self.sign_in(0)
        self.await_texts("#health.good, #budgets b.good, #troubles", ["Healthy", "100%"])

        # Nothing is released late, and no node has a fault. The work just stops coming.
        self.kill(0)
        self.run_node(0, "--fault=at=0s,federates=drain,delay=1h")
        self.await_text("#troubles li", "drain")
        self.await_texts("#health.bad, #budgets .figures b.bad, .good", ["Not healthy", "0%"])
        eventually("overdue work", lambda: "overdue" in self.element("#budgets").text)
        eventually("the advice of status", lambda: self.told("status")["troubles"][0]["advice"]
                   in "".join(self.texts("#troubles li")))
        self.click("#troubles button:not([hidden])")
        self.await_text("#why h3", "drain: ")


if __name__ == "__main__":
    unittest.main()
