"""A client that may publish only to `gate` sends empty items that name the shard's 20,000 other ports. The
node must live, and go on saving for others. In the control the items name `gate`. Needs about 4 GB of memory
and of disk."""
import resource
import socket
import ssl
import struct
import subprocess
import time

from rig import CONTROL, HOST, Cluster, build, main, write

PORTS = 20000
FILE = f"""module = "meter.so"
retention.replay_window = "2s"
[ingress.gate]
[ingress.meter]
count = {PORTS}
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger.charges"
[[connect]]
from = "meter"
to = "ledger.charges"
[[together]]
federates = ["gate", "meter", "ledger"]
"""


class Client:
    """The frames of src/protocol/client_messages.hpp."""

    def __init__(self, port):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname = False
        tls.load_verify_locations("keys/trusted.pem"), tls.load_cert_chain("keys/client-gatehouse.pem")
        self.socket = tls.wrap_socket(socket.create_connection((HOST, port), 30))
        self.replies = self.socket.makefile("rb")
        self.ask(b"tagwardn" + struct.pack("<IBBI", 3, 0, 1, 0))

    def ask(self, frame):
        self.socket.sendall(struct.pack("<I", len(frame)) + frame)
        return self.replies.read(struct.unpack("<I", self.replies.read(4))[0])

    def saves(self, session, items):
        self.ask(b"\0" + struct.pack("<I", len(session)) + session + struct.pack("<QBQQ", 7, 0, 0, 0))
        return self.ask(b"\1" + struct.pack("<QII", 1, PORTS, len(items)) + items)[0] == 2


def scenario():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    build("meter.cpp", "meter.so")
    write("fed.toml", FILE)
    cluster = Cluster("a", copies=1)
    cluster.tw("certify"), cluster.tw(
        "certify", "--client", "gatehouse", "--publish", "gate", "--session", "gate-*"
    )
    cluster.init(), cluster.start()
    items = b"".join(
        struct.pack("<I4BQQ", 0 if CONTROL else port + 1, 0, 0, 0, 1, 5, 1) for port in range(PORTS)
    )
    sessions, end = 0, time.time() + 70
    try:
        client = Client(cluster.ports["a"])
        while sessions < 900 and time.time() < end and client.saves(b"gate-%d" % sessions, items):
            sessions += 1
    except (OSError, struct.error):
        pass

    if sessions == 0:
        raise RuntimeError("the hand-made frames were not taken")

    def ends_within(seconds):
        try:
            return cluster.nodes["a"].wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    if (first := ends_within(20)) is None:
        cluster.publish([{"amount": 1}], "meter[7]")
        return False, f"the node lives after {sessions} sessions, and saves for others"
    cluster.tw("certify", "--withdraw", "client-gatehouse")
    cluster.start(wait=False)
    return True, (
        f"the node died with {first} after {sessions} sessions, and with {ends_within(25)} at its next start,"
        " with the client withdrawn: "
        + open("a.log").read().splitlines()[-1]
    )


main(scenario)
