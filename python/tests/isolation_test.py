import json
import os
import unittest
from pathlib import Path

from local_cluster import MODULES, cluster_of, first, tagwarden, wait_for


class IsolationTest(unittest.TestCase):
    def test_deadlines_are_kept_while_python_holds_the_gil(self):
        cluster = self.enterContext(cluster_of(MODULES + """
            federate.hog = { type = "Hog", params.hold = "FOLDER/hold", time_limit = "10min" }
            federate.guard = { type = "Watch", maxwait = "20ms" }
            federate.slow = { type = "Watch", maxwait = "20ms", cost = "2ms" }
            connect = [{ from = "hog.count", to = "guard.count" }, { from = "hog.count", to = "slow.count" }]
            """))
        client = cluster.start()
        hog = client.subscribe("hog.count")
        first(hog, 1)
        os.mkfifo(cluster.folder / "hold")
        wait_for("the hog to stop", lambda: not hog.take(timeout=0.2))
        for watcher in "guard", "slow":
            seen = first(client.subscribe(watcher), 200)
            self.assertEqual([got.value for got in seen[-50:]], [-1] * 50)
        hold = os.open(cluster.folder / "hold", os.O_RDWR)
        self.addCleanup(os.close, hold)
        first(hog, 200)

    def test_python_has_its_own_thread_even_with_a_maxwait(self):
        cluster = self.enterContext(cluster_of(MODULES + """
            federate.pulse.type = "Pulse"
            federate.middle = { type = "Answerer", maxwait = "5ms" }
            federate.guard = { type = "Watch", maxwait = "20ms" }
            together = [{ federates = ["pulse", "middle", "guard"] }]
            connect = [{ from = "pulse", to = "middle" }, { from = "middle", to = "guard" }]"""))
        shards = json.loads(tagwarden("plan", cluster.file, "--json").stdout)["shards"]
        self.assertEqual([(s["python"], s["realtime"], s["worker"], s["federates"]) for s in shards],
                         [(False, True, 1, 2), (True, False, 2, 1)])

    def test_only_nodes_with_python_federates_load_python(self):
        cluster = self.enterContext(cluster_of(MODULES + """
            federate.pulse = { type = "Pulse", pin = "node0" }
            federate.answerer = { type = "Answerer", pin = "node1" }
            connect = [{ from = "pulse.count", to = "answerer.question" }]"""))
        client = cluster.start("--nodes=2", "--copies=1")
        self.assertEqual([got.value for got in first(client.subscribe("answerer", from_start=True), 3)],
                         [2, 4, 6])
        children = {name: bool(cluster.python_children(name)) for name in cluster.nodes()}
        self.assertEqual(children, {"node0": False, "node1": True})
        for pid in cluster.nodes().values():
            self.assertNotIn("libpython", Path(f"/proc/{pid}/maps").read_text())


if __name__ == "__main__":
    unittest.main()
