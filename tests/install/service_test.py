"""Runs the unit's own command line, with this test in systemd's place."""

import re
import signal
import socket
import tempfile
import unittest

from scratch import BUILD, SOURCE, ScratchTest

UNIT = (SOURCE / "packaging/tagwarden@.service").read_text()
NAMES = ["quay", "yard", "gate"]


class Service:
    def __init__(self, test, name):
        address = test.folder / f"{name}.socket"
        address.unlink(missing_ok=True)
        self.socket = test.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind(str(address))
        command = re.search("^ExecStart=(.*)", UNIT, re.M)[1].replace("%i", name)
        command = command.replace("$TAGWARDEN_ARGUMENTS", re.search("^Environment=.*?=(.*)", UNIT, re.M)[1])
        runtime = test.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))  # As after a boot.
        self.process = test.start(command.replace(" /", " ./"), NOTIFY_SOCKET=str(address),
                                  RUNTIME_DIRECTORY=runtime)

    def hear(self, timeout=120):
        self.socket.settimeout(timeout)
        return self.socket.recv(1000).decode()

    def await_ready(self):
        while "READY=1" not in self.hear():
            pass


class ServiceTest(ScratchTest):
    def reserve_port(self):
        """It stays bound, without listening, so that no other test gets it while its node is down."""
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    def create(self, names=NAMES, more=""):
        self.use(BUILD)
        self.shell(f"mkdir -p etc/tagwarden && cp '{SOURCE}/examples/hello/federation.toml' etc/tagwarden")
        with open(self.folder / "etc/tagwarden/federation.toml", "a") as file:
            file.write(more)
        ports = [self.reserve_port() for _ in names]
        (self.folder / "etc/tagwarden/cluster.toml").write_text("".join(
            f'[[node]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {port}\n'
            for name, port in zip(names, ports)))
        self.shell("""cd etc/tagwarden
                      tagwarden certify --cluster cluster.toml
                      tagwarden init federation.toml --cluster cluster.toml --data ../../var/lib/tagwarden""")

    def test_a_node_with_a_halted_shard_is_ready_and_names_it(self):
        self.create(["quay"], '[federate.pinned]\ntype = "Counter"\npin = 0\n')
        service = Service(self, "quay")
        service.await_ready()
        self.shell("tagwarden tail pinned --count 3 --cluster etc/tagwarden/cluster.toml")
        service.process.terminate()
        service.process.wait()
        segment = min((self.folder / "var/lib/tagwarden/quay/shard-1").glob("*.segment"))
        with open(segment, "r+b") as file:
            file.write(b"\xff" * 64)
        service = Service(self, "quay")
        service.await_ready()
        self.assertEqual(service.hear(), "STATUS=Running, but halted in shard 1")

    def test_a_node_is_ready_only_once_it_has_recovered_and_leaves_in_order(self):
        self.create()
        services = [Service(self, name) for name in NAMES]
        for service in services:
            service.await_ready()
        self.shell("tagwarden tail greeter.line --count 1 --cluster etc/tagwarden/cluster.toml")
        for service in services[:2]:
            service.process.kill()
            service.process.wait()

        # A restarted copy must hear from both of the others.
        quay = Service(self, "quay")
        self.assertRegex(quay.hear(), "^STATUS=Recovering")
        self.assertRaises(TimeoutError, quay.hear, timeout=1.5)
        yard = Service(self, "yard")
        quay.await_ready()
        yard.await_ready()

        quay.process.send_signal(signal.SIGTERM)
        self.assertRegex(quay.hear(), "^STOPPING=1")
        self.assertEqual(quay.process.wait(), 0)
        self.shell("tagwarden tail greeter.line --count 1 --cluster etc/tagwarden/cluster.toml")


if __name__ == "__main__":
    unittest.main()
