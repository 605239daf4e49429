"""The page in a real browser while nodes are added and retired."""

import socket
import unittest

from browser import BrowserRig
from rig import TAGWARDEN, eventually


class NodesPageTest(BrowserRig):
    def test_it_shows_the_moves_and_then_only_the_nodes_that_remain(self):
        self.run_nodes(3)
        self.sign_in(1)
        self.await_text("#node-count", "3 up")
        held = self.enterContext(socket.socket())
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        kept = self.cluster.read_text().split("[[node]]")[2:]
        added = f'\nname = "node3"\nhost = "127.0.0.1"\nport = {held.getsockname()[1]}\n'
        self.cluster.write_text("[[node]]".join(["", *kept, added]))
        self.tagwarden("certify", "--cluster", self.cluster)
        apply = self.start(TAGWARDEN, "apply", "federation.toml", "--cluster", self.cluster, "--timeout=90s")
        self.await_text("#node-count", "1 retiring")
        apply.kill()
        self.await_text("#moves li", "the copy of node3 is on node0, since node3 is silent")
        self.run_node(3)
        self.assertEqual(self.nodes[0].wait(90), 0)
        eventually("only those that remain", lambda: self.texts("#nodes b") == ["node1", "node2", "node3"])
        eventually("no moves", lambda: not self.texts("#moves li"))


if __name__ == "__main__":
    unittest.main()
