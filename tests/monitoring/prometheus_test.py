"""The shipped scrape settings and alert rules, in a real Prometheus."""

import json
import re
import subprocess
import unittest
from pathlib import Path
from urllib.parse import quote

from rig import BUILD, LATE, ROOT, Rig, eventually, get

SHIPPED = ROOT / "monitoring"
HANGING = f"""
module = "{BUILD / "lib" / "troubled.so"}"
federate.guard = {{ type = "Guard", optional = ["seen"] }}
federate.drive = {{ type = "Drive", time_limit = "1h" }}
connect = [{{ from = "guard", to = "drive" }}]
"""
SILENT_VEHICLE = """
[ingress.pose]
tags = "client"
rows = [{ name = "AGV-7" }]
key = "name"
[federate.watcher]
type = "Drain"
[[connect]]
from = "pose"
to = "watcher"
"""


class PrometheusTest(Rig):
    def start_prometheus(self):
        """With the shipped files, but for the targets and the pace."""
        # A scrape times out after one interval, and on a busy host the web thread is the last to run.
        settings = (SHIPPED / "prometheus.yml").read_text().replace("5s", "2s")
        targets = [f"127.0.0.1:{port}" for port in self.ports]
        settings = re.sub(r"targets: .*", f"targets: {json.dumps(targets)}", settings)
        (self.keys / "prometheus.yml").write_text(settings)
        rules = (SHIPPED / "alerts.yml").read_text()
        (self.keys / "alerts.yml").write_text(re.sub(r" +for: .*\n", "", rules))
        prometheus = self.start("prometheus", "--config.file", self.keys / "prometheus.yml",
                                "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:0")
        found = eventually("Prometheus", lambda: re.search(
            r'"Listening on" address=127.0.0.1:(\d+)', prometheus.log.read_text()))
        self.prometheus = int(found[1])
        eventually("its storage", lambda: get(self.prometheus, "/-/ready").status == 200)

    def query(self, expression):
        answer = json.loads(get(self.prometheus, "/api/v1/query?query=" + quote(expression)).text)
        return [(row["metric"], float(row["value"][1])) for row in answer["data"]["result"]]

    def value(self, expression):
        return sum(value for _, value in self.query(expression))

    def states_of_rules(self):
        groups = json.loads(get(self.prometheus, "/api/v1/rules").text)["data"]["groups"]
        return {rule["health"] for group in groups for rule in group["rules"]}

    def await_alert(self, name):
        return eventually(name, lambda: self.query(f'ALERTS{{alertname="Tagwarden{name}"}}'))[0][0]

    def test_it_scrapes_over_tls_what_the_logs_say_and_raises_alerts(self):
        self.keys.mkdir(parents=True)
        for node in range(3):
            (self.keys / f"web-node{node}.pem").symlink_to(f"node-node{node}.pem")
        # On a busy host the nodes may start after the first of these.
        up = self.up("--nodes=3", *(f"{LATE},at={at}s,for=500ms" for at in range(1, 90, 4)))
        self.start_prometheus()
        eventually("every node", lambda: self.value("up") == 3)

        def agrees_with_the_logs():
            incidents = json.loads(self.tagwarden("incidents", self.data, "--json"))["incidents"]
            kinds = ("timeouts", "tardy")
            logged = [sum(incident[kind] for incident in incidents) for kind in kinds]
            return min(logged) > 0 and logged == [self.value(f"tagwarden_{kind}_total") for kind in kinds]
        eventually("the counts in the logs", agrees_with_the_logs)
        for kind in ("timeouts", "tardy"):
            self.assertGreater(self.value(f'tagwarden_{kind}_total{{class="merger"}}'), 0)
        self.assertEqual(self.value('tagwarden_timeouts_total{class=~"late|prompt"}'), 0)
        self.assertGreater(self.value('tagwarden_tardy_total{verdict="late sender"}'), 0)
        self.assertGreater(self.value('tagwarden_on_time_total{budget="beat"}'), 0)
        eventually("a leader for each shard", lambda: self.value("sum(tagwarden_shard_leader)") == self.value(
            "count(count by (shard) (tagwarden_shard_copies))"))

        rules = (SHIPPED / "alerts.yml").read_text()
        absent_in_calm = {"tagwarden_trouble", "tagwarden_vehicle_silent_seconds"}
        for name in sorted(set(re.findall(r"tagwarden_\w+", rules)) - absent_in_calm):
            eventually(name, lambda: self.query(name))
        eventually("every rule to run", lambda: self.states_of_rules() == {"ok"})

        nodes = Path(f"/proc/{up.pid}/task/{up.pid}/children").read_text().split()
        subprocess.run(["kill", "-STOP", nodes[0]], check=True)
        self.addCleanup(subprocess.run, ["kill", "-CONT", nodes[0]])
        self.await_alert("NodeDown")
        self.assertEqual(self.await_alert("CopyBehind")["federation"], "trial")

    def test_a_stalled_sink_raises_the_verdicts_alerts(self):
        self.keys.mkdir(parents=True)
        (self.keys / "web-node0.pem").symlink_to("node-node0.pem")
        self.up("--fault=at=1s,federates=drain,delay=1h")
        self.start_prometheus()
        self.assertEqual(self.await_alert("ShardBehind")["kind"], "overdue")
        self.assertEqual(self.await_alert("BudgetMissed")["federation"], "trial")
        self.assertEqual(self.await_alert("BudgetSlipping")["budget"], "beat")

    def test_a_frozen_worker_raises_an_alert_though_its_node_answers(self):
        self.keys.mkdir(parents=True)
        (self.keys / "web-node0.pem").symlink_to("node-node0.pem")
        file = self.folder / "hanging.toml"
        file.write_text(HANGING)
        self.write_federation = lambda name: file
        self.up()
        self.start_prometheus()
        eventually("health", lambda: self.value("tagwarden_healthy") == 1)
        (self.folder / "hang").touch()
        self.addCleanup((self.folder / "hang").unlink)
        self.await_alert("WorkerStuck")
        eventually("the verdict", lambda: self.query("tagwarden_healthy == 0 and on (instance) up == 1"))

    def test_every_query_of_the_dashboard_finds_figures(self):
        self.keys.mkdir(parents=True)
        for node in range(3):
            (self.keys / f"web-node{node}.pem").symlink_to(f"node-node{node}.pem")
        file = self.write_federation()
        file.write_text(file.read_text() + SILENT_VEHICLE)
        self.write_federation = lambda name: file
        self.up("--nodes=3", f"{LATE},at=1s")
        self.start_prometheus()
        dashboard = json.loads((SHIPPED / "grafana.json").read_text())
        variable = next(each for each in dashboard["templating"]["list"] if each["name"] == "federation")
        series = re.fullmatch(r"label_values\((\w+), federation\)", variable["query"])[1]
        name = eventually(series, lambda: self.query(series))[0][0]["federation"]
        for target in (target for panel in dashboard["panels"] for target in panel["targets"]):
            expression = target["expr"].replace("$federation", name).replace("$__rate_interval", "1m")
            for labels, _ in eventually(expression, lambda: self.query(expression)):
                self.assertLessEqual(set(re.findall(r"{{(\w+)}}", target["legendFormat"])), set(labels))
        self.assertEqual(self.query("tagwarden_vehicle_silent_seconds")[0][0]["vehicle"], "AGV-7")
        self.await_alert("Uninformed")
        self.assertEqual(self.await_alert("VehicleSilent")["vehicle"], "AGV-7")

    def test_promtool_accepts_the_metrics_whatever_the_name(self):
        self.up(name='a "b"\\\n')
        text = eventually("a leader", lambda: (
            text := get(self.ports[0], "/metrics", self.bearer()).text) and "shard_lag" in text and text)
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        self.assertIn(r'federation="a \"b\"\\\n"', text)

    def test_the_rules_fire_when_they_should(self):
        subprocess.run(["promtool", "test", "rules", ROOT / "tests/monitoring/alerts_test.yml"], check=True)


if __name__ == "__main__":
    unittest.main()
