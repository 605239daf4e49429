"""A second network namespace, joined to the script's own by a link that can be cut."""
import os
import subprocess
import sys

from rig import until

if "IN_OWN_NETWORK" not in os.environ:
    isolated = os.environ["TAGWARDEN_CHECKOUT"] + "/tools/isolated"
    os.execve(isolated, [isolated, sys.executable, *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})
NEAR, FAR = "10.77.0.1", "10.77.0.2"


def cluster_on(*hosts):
    return "".join(
        f'[[node]]\nname = "n{i}"\nhost = "{host}"\nport = {7400 + i}\n' for i, host in enumerate(hosts)
    )


class Radio:
    def __init__(self, rig):
        holder = rig.spawn(["unshare", "--net", "sleep", "600"]).pid
        assert until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
        self.inside = ["nsenter", "--net", "--target", str(holder)]
        self.ip(
            "link add near address 02:00:00:00:00:01 type veth peer name far address 02:00:00:00:00:02 netns"
            f" {holder}"
        )
        self.ip(f"address add {NEAR}/24 dev near"), self.ip("link set near up")
        for words in (f"address add {FAR}/24 dev far", "link set far up", "link set lo up"):
            self.ip(words, self.inside)

    def ip(self, words, where=()):
        subprocess.run([*where, "ip", *words.split()], check=True)

    def works(self, so):
        """Packets for a wrong hardware address vanish, as in a dead spot."""
        self.ip(f"neigh replace {NEAR} dev far lladdr 02:00:00:00:00:0{1 if so else 9}", self.inside)
        self.ip(f"neigh replace {FAR} dev near lladdr 02:00:00:00:00:0{2 if so else 9}")
