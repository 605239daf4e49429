"""Real nodes, of this release and of a stand-in for the next, serve a client of version 7."""

import struct
import tomllib
import unittest

from recorded_client import Call, encode
from rig import BUILD, TAGWARDEN, Rig, eventually

NEXT_RELEASE = BUILD / "bin" / "tagwarden-next"
FEDERATION = f"""
module = "{BUILD / "lib" / "books.so"}"
[ingress.gate]
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger"
[subscriber.books]
from = "ledger.balance"
"""
SESSION = {"name": "~" + "a" * 32, "holder": 1, "epoch": 0, "birth": 0, "unsaved": [],
           "version": {"protocol": 7, "release": [0, 5, 0]}}


class RecordedClientTest(Rig):
    def launch(self, program):
        self.write_cluster(1, web=False)
        self.port = tomllib.loads(self.cluster.read_text())["node"][0]["port"]
        (self.folder / "federation.toml").write_text(FEDERATION)
        self.tagwarden("init", self.folder / "federation.toml", "--cluster", self.cluster,
                       "--data", self.data, "--start-in=0s")
        self.start(program, "node", "--name=node0", "--data", self.data, "--no-realtime")
        eventually("the node", self.call)

    def call(self, *arguments, **options):
        call = Call(self.port, *arguments, **options)
        self.addCleanup(call.close)
        return call

    def leader_of(self, shard):
        def serving():
            call = self.call(shard)
            return call.greeting["kind"] == "Welcome" and call.ask("Ping")["serving"] and call
        return eventually("a leader", serving)

    def charge(self, call, gate, amounts):
        """Each amount is also its item's number."""
        items = b"".join(encode("PublishItem", {
            "federate": gate["federate"], "payload": struct.pack("<q?", amount, False), "tag": None,
            "progress": None, "mark": ("Unmarked", {})}) for amount in amounts)
        saved = call.ask("Publish", first_number=amounts[0], count=len(amounts), items=items,
                         sent_at=2**63 - 1)
        self.assertEqual((saved["kind"], saved.get("through")), ("Saved", amounts[-1]), saved)

    def bills_once_each(self):
        directory = self.call()
        self.assertEqual(directory.greeting["version"], 7)
        self.assertEqual([node["port"] for node in directory.ask("Describe")["nodes"]], [self.port])
        self.assertEqual(directory.ask("FindPorts", patterns=["none"], only_first=False)["kind"], "Unknown")
        [gate] = directory.ask("FindPorts", patterns=["gate"], only_first=False)["ports"]
        [balance] = directory.ask("FindSubscriber", name="books")["ports"]

        first = self.leader_of(gate["shard"])
        self.assertEqual(first.ask("OpenSession", resuming=False, **SESSION)["saved"], 0)
        self.charge(first, gate, [1, 2, 3])
        second = self.leader_of(gate["shard"])
        self.assertEqual(second.ask("OpenSession", resuming=True, **SESSION)["saved"], 3)
        self.charge(second, gate, [3, 4])
        second.send_frame(bytes([127]))
        self.assertIn("unknown kind 127", second.receive()["reason"])
        self.assertEqual(second.ask("CloseSession")["kind"], "SessionClosed")

        books = self.leader_of(balance["shard"])
        subscribed = books.ask("Subscribe", channels=[], durable="books", cursor=None, start=0, ticket=None,
                               packed=False)
        self.assertEqual(subscribed["kind"], "Subscribed")
        balances = []
        while len(balances) < 4:
            balances += [struct.unpack("<qq", bytes(one["payload"])) for one in books.receive()["messages"]]
        self.assertEqual(balances, [(1, 1), (2, 3), (3, 6), (4, 10)])

    def test_this_release_serves_it(self):
        self.launch(TAGWARDEN)
        self.bills_once_each()
        self.assertRegex(self.call(versions=(90, 91)).greeting["reason"], "versions 90 to 91 and the node")
        self.assertRegex(self.call(levels=(90, 91)).greeting["reason"], "levels 90 to 91 and the node")

    def test_a_node_that_offers_a_later_version_serves_it(self):
        self.launch(NEXT_RELEASE)
        self.assertGreater(self.call(versions=(7, 90)).greeting["version"], 7)
        self.bills_once_each()


if __name__ == "__main__":
    unittest.main()
