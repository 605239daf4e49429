"""Who is let in, and what bad requests get."""

import signal
import socket
import ssl
import subprocess
import sys
import time
import unittest

from rig import ROOT, TAGWARDEN, Rig, eventually, get

GUARDED = ["/metrics", "/api/outline", "/api/live", "/api/incident?key=0", "/api/trace?key=0", "/api/why"]


class GuardTest(Rig):
    def status(self, path, headers=None, **options):
        return get(self.ports[0], path, headers, **options).status

    def test_only_the_token_opens_the_figures_and_only_from_this_site(self):
        up = self.up()
        address, token = f"127.0.0.1:{self.ports[0]}", self.token()
        self.assertIn(f"Watch it at http://{address}/ with the token in", up.log.read_text())
        self.assertNotIn(token, up.log.read_text())
        self.assertEqual((self.keys / "web-token").stat().st_mode & 0o777, 0o600)

        for path in GUARDED:
            for headers in ({}, {"Authorization": "Bearer"}, {"Authorization": f"Bearer {token[:-1]}"},
                            {"Authorization": f"Bearer {token}0"}, {"Cookie": f"token={token}"}):
                self.assertEqual(self.status(path, headers), 401, (path, headers))
        self.assertEqual(self.status(f"/metrics?token={token}"), 401)
        page = get(self.ports[0], "/")
        self.assertEqual(page.status, 200)
        self.assertNotIn("trial", page.text)
        self.assertIn("default-src 'none'", page.headers["Content-Security-Policy"])

        for host, status in (("localhost:1", 200), ("[::1]", 200), ("rebound.example", 403),
                             ("127.0.0.1.rebound.example", 403), ("", 403)):
            self.assertEqual(self.status("/metrics", self.bearer() | {"Host": host}), status, host)
        for origin, status in ((f"http://{address}", 200), ("http://127.0.0.1:1", 403), ("null", 403)):
            self.assertEqual(self.status("/metrics", self.bearer() | {"Origin": origin}), status, origin)
        for method in ("POST", "OPTIONS"):
            self.assertEqual(self.status("/metrics", self.bearer(), method=method), 405)

        # So that a scraper can know whom it shows the token to.
        tls = ssl.create_default_context(cafile=self.keys / "trusted.pem")
        self.assertEqual(self.status("/metrics", tls=tls), 401)
        self.assertEqual(self.status("/metrics", self.bearer(), tls=tls), 200)

        old = self.bearer()
        (self.keys / "web-token").write_text("n" * 32 + "\r\n")
        self.assertEqual([self.status("/metrics", old), self.status("/metrics", self.bearer())], [401, 200])
        (self.keys / "web-token").write_text("")
        self.assertEqual(self.status("/metrics", {"Authorization": "Bearer x"}), 500)

    def test_bad_requests_and_idle_callers_shut_nobody_out(self):
        self.up()
        for path, status in (("/../keys/web-token", 404), ("/api/nothing", 404), ("/%zz", 400),
                             ("/api/incident?key=%ff", 404), ("/api/why?federate=%ff[", 400)):
            self.assertEqual(self.status(path, self.bearer()), status, path)
        with socket.create_connection(("127.0.0.1", self.ports[0])) as caller:
            caller.sendall(b"\x16\x03\x01 not HTTP\r\n\r\n")
            self.assertIn(b" 400 ", caller.recv(100))
        for _ in range(200):
            self.enterContext(socket.create_connection(("127.0.0.1", self.ports[0])))
        self.assertEqual(self.status("/metrics", self.bearer()), 200)

    def test_anyone_may_ask_whether_a_node_is_alive_and_ready(self):
        def ask(node, path):
            response = get(self.ports[node], path)
            return response.status, response.text

        yes, no = (200, "yes\n"), (503, "no\n")
        self.plan_nodes(4)
        self.run_node(0)
        eventually("a living node", lambda: ask(0, "/healthz") == yes)
        self.assertEqual(ask(0, "/readyz"), no)
        for node in range(1, 4):
            self.run_node(node)
        for node in range(4):
            eventually("a ready node", lambda: ask(node, "/readyz") == yes)
        for node in range(1, 4):
            self.kill(node)
        eventually("a node without its majority", lambda: ask(0, "/readyz") == no)
        eventually("a living node", lambda: ask(0, "/healthz") == yes)

    def test_a_node_that_stood_still_for_seconds_still_serves_the_script_that_was_asked_for(self):
        self.plan_nodes(1)
        self.run_node(0)
        eventually("the page", lambda: self.status("/"))
        with socket.create_connection(("127.0.0.1", self.ports[0])) as caller:
            caller.sendall(b"GET /main.js HTTP/1.1\r\n")
            self.status("/")  # Calls are taken in order.
            self.freeze(0)
            time.sleep(6)
            self.nodes[0].send_signal(signal.SIGCONT)
            self.status("/")
            caller.sendall(b"Host: localhost\r\n\r\n")
            self.assertIn(b" 200 ", caller.recv(100))

    def run_again_cut_off(self):
        """In a network namespace, so that nothing listens on the host's own addresses."""
        isolated = ROOT / "tools" / "isolated"
        if subprocess.run([isolated, "true"]).returncode != 0:
            self.skipTest("this host allows no network namespace")
        name = self.id().split(".", 1)[1]
        subprocess.run([isolated, sys.executable, "-B", __file__, "--verbose", name], check=True)

    def prepare_node(self):
        """Returns the command that runs it."""
        with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as other:
            port, self.ports = one.getsockname()[1], [other.getsockname()[1]]
        self.data.mkdir()
        cluster = self.data / "cluster.toml"
        cluster.write_text(f'[[node]]\nname = "quay"\nhost = "127.0.0.1"\nport = {port}\n'
                           f'web_port = {self.ports[0]}')
        file = self.write_federation()
        self.tagwarden("init", file, "--cluster", cluster, "--data", self.data)
        return [TAGWARDEN, "node", file, "--name=quay", "--data", self.data]

    def test_it_needs_keys_and_beyond_loopback_speaks_only_tls(self):
        if len(socket.if_nameindex()) > 1 and "--verbose" not in sys.argv:
            return self.run_again_cut_off()
        command = self.prepare_node()
        keyless = self.start(*command)
        self.assertEqual(keyless.wait(), 1)
        self.assertIn("has a web_port, and that needs keys", keyless.log.read_text())

        self.tagwarden("certify", "--cluster", self.data / "cluster.toml")
        (self.keys / "web-token").chmod(0o644)
        exposed = self.start(*command)
        self.assertEqual(exposed.wait(), 1)
        self.assertIn("web-token", exposed.log.read_text())

        (self.keys / "web-token").chmod(0o600)
        self.start(*command, "--listen=0.0.0.0")
        tls = ssl.create_default_context(cafile=self.keys / "trusted.pem")
        self.assertEqual(eventually("TLS", lambda: self.status("/metrics", self.bearer(), tls=tls)), 200)
        self.assertEqual(self.status("/metrics", tls=tls), 401)
        with self.assertRaises(ConnectionError):
            self.status("/")


if __name__ == "__main__":
    unittest.main()
