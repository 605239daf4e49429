"""Prometheus scrapes with the shipped files. Then the node is given a certificate for browsers, as the
manual says."""
import re
import urllib.request
import json
import os
import shutil
import time

from rig import (
    CHECKOUT,
    CONTROL,
    TW,
    UNPACKED,
    common,
    healthy,
    last,
    main,
    must,
    put,
    spawn,
    start,
    text,
    until,
)

os.environ["PATH"] += f":{UNPACKED}/bin"


def api(path):
    try:
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                "http://127.0.0.1:9390/api/v1/" + path, timeout=3
            )
        )["data"]
    except OSError:
        return {}


def target():
    return (api("targets").get("activeTargets") or [{}])[0]


def run():
    put(
        "m.py",
        (
            "import tagwarden as tw\nclass Idle(tw.Federate):\n    tick = tw.Timer(period=100 * tw.ms)\n   "
            " @tw.on(tick)\n    def on(self) -> None:\n        pass\n"
        ),
    )
    put("federation.toml", 'module="m.py"\n[federate.idle]\ntype="Idle"\n')
    put(
        "cluster.toml",
        'copies = 1\n[[node]]\nname = "n0"\nhost = "127.0.0.1"\nport = 7400\nweb_port = 7480\n',
    )
    must(TW, "certify", "--cluster", "cluster.toml")
    must(TW, "init", *common(0), "--start-in", "1s")
    node = start(0)
    assert until(healthy, 30), text("n0.log")
    for name in (f"{CHECKOUT}/monitoring/alerts.yml", "keys/web-token", "keys/trusted.pem"):
        shutil.copy(name, ".")
    put(
        "prometheus.yml",
        re.sub(
            r"targets: \[.*\]", 'targets: ["127.0.0.1:7480"]', text(f"{CHECKOUT}/monitoring/prometheus.yml")
        ),
    )
    spawn(
        "prometheus.log",
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        "--web.listen-address=127.0.0.1:9390",
    )
    assert until(lambda: target().get("health") == "up", 40), (target(), last("prometheus.log"))
    if not CONTROL:
        new = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "90"]
        must(*new, "-keyout", "ca.key", "-out", "ca.pem", "-subj", "/CN=Site authority")
        must(
            *new,
            "-keyout",
            "web.key",
            "-out",
            "web.pem",
            "-subj",
            "/CN=localhost",
            "-CA",
            "ca.pem",
            "-CAkey",
            "ca.key",
            "-addext",
            "subjectAltName=DNS:localhost,IP:127.0.0.1",
            "-addext",
            "basicConstraints=critical,CA:FALSE",
        )
        put("keys/web-n0.pem", text("web.key") + text("web.pem") + text("ca.pem"))
        os.chmod("keys/web-n0.pem", 0o600)
    node.terminate()
    node.wait(30)
    start(0)
    assert until(healthy, 30), text("n0.log")
    time.sleep(32)
    firing = [a["labels"]["alertname"] for a in api("alerts")["alerts"] if a["state"] == "firing"]
    assert healthy()
    return (
        target()["health"] != "up",
        f"status is healthy; the target is {target()['health']} ({target()['lastError']}); firing: {firing}",
    )


main(run)
