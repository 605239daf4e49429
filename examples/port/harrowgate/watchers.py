"""Watches a run as its operators would: Chromium with the page open, Prometheus, and a subscriber."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import tomllib
import urllib.request
from pathlib import Path

from .home import Home
from .layout import Layout
from .processes import ENDS_WITH_US, TAGWARDEN

ALERTS = Path(__file__).resolve().parents[3] / "monitoring" / "alerts.yml"
MOST_BRAKES = 100
# They stand in for other machines, so they yield to the nodes. The browser can resolve no name.
ASIDE = [*ENDS_WITH_US, "nice"]
CHROMIUM = ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--window-size=1500,1200",
            "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--remote-debugging-port=0"]


def ask(port: int, path: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://127.0.0.1:{port}{path}", timeout=10) as answer:
        return str(answer.read().decode())


class Watchers:
    def __init__(self, home: Home, layout: Layout) -> None:
        self._home = home
        self._brakes = min(MOST_BRAKES, len(layout.ahead))
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._folder = Path()

    def _start(self, name: str, *command: object) -> None:
        with (self._folder / f"{name}.log").open("w") as log:
            self._processes[name] = subprocess.Popen([*ASIDE, *map(str, command)], stdout=log, stderr=log,
                                                     start_new_session=True)

    def start(self) -> None:
        self._folder = Path(tempfile.mkdtemp(prefix="port-watchers-"))
        cluster, token = self._home.data / "cluster.toml", self._home.data / "keys" / "web-token"
        nodes = tomllib.loads(cluster.read_text())["node"]
        targets = [f"{node['host']}:{node['web_port']}" for node in nodes]
        (self._folder / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "5s"}, "rule_files": [str(ALERTS)],
            "scrape_configs": [{"job_name": "tagwarden", "static_configs": [{"targets": targets}],
                                "authorization": {"credentials_file": str(token.resolve())}}]}))
        self._start("prometheus", "prometheus", f"--config.file={self._folder}/prometheus.yml",
                    f"--storage.tsdb.path={self._folder}/series", "--web.listen-address=127.0.0.1:0")
        # Through a file, since any user can read a command line.
        door = self._folder / "door.html"
        link = f"http://{targets[0]}/#token={token.read_text().strip()}"
        door.write_text(f'<meta http-equiv=refresh content="0;{link}">')
        self._start("chromium", *CHROMIUM, f"--user-data-dir={self._folder}/profile", door.as_uri())
        self._start("tail", TAGWARDEN, "tail", f"guard[0..{self._brakes - 1}].brake", "--cluster", cluster)

    def _port_of(self, name: str, pattern: str) -> int:
        found = re.search(pattern, (self._folder / f"{name}.log").read_text())
        if not found:
            raise OSError(f"{name} did not get going")
        return int(found[1])

    def _evidence(self) -> list[str]:
        prometheus = self._port_of("prometheus", r'"Listening on" address=127.0.0.1:(\d+)')
        query = "/api/v1/query?query=sum(sum_over_time(up[1d]))"
        scrapes = sum(int(row["value"][1]) for row in json.loads(ask(prometheus, query))["data"]["result"])
        browser = self._port_of("chromium", r"DevTools listening on ws://127.0.0.1:(\d+)")
        opened = any("harrowgate" in tab["title"] for tab in json.loads(ask(browser, "/json")))
        with (self._folder / "tail.log").open() as lines:
            brakes = sum(line.startswith("{") for line in lines)
        print(f"watched: {scrapes} scrapes, {brakes:,} brake commands, {int(opened)} page open")
        return [] if scrapes and brakes and opened else ["a watcher saw nothing; give it 10 s or more"]

    def finish(self) -> list[str]:
        """Ends them, and returns their failures."""
        if not self._processes:
            return []
        try:
            return self._evidence()
        except OSError as error:
            return [f"a watcher failed: {error}"]
        finally:
            for process in self._processes.values():
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            shutil.rmtree(self._folder, ignore_errors=True)
