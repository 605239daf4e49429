"""Two modules of one folder import money.py, which sets the rounding. --control: north.py does not."""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

TW = os.environ["TAGWARDEN_PREFIX"] + "/bin/tagwarden"
CONTROL = "--control" in sys.argv
children = []
nodes = {}


def write(name, text):
    os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
    with open(name, "w") as file:
        file.write(text)


def read(name):
    return open(name, errors="replace").read() if os.path.exists(name) else ""


def ask(*words, **more):
    return subprocess.run(
        [TW, *words, "--cluster", "cluster.toml"], capture_output=True, text=True, timeout=60, **more
    )


def spawn(log, *words):
    children.append(
        subprocess.Popen(
            [TW, *words, "--cluster", "cluster.toml"],
            stdin=subprocess.DEVNULL,
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
        )
    )
    return children[-1]


def init(hosts, copies=3, file="fed.toml"):
    taken = [socket.create_server((host, 0)) for host in hosts]
    ports = [each.getsockname()[1] for each in taken]
    write(
        "cluster.toml",
        f"copies = {copies}\n"
        + "".join(
            f'[[node]]\nname = "n{i}"\nhost = "{host}"\nport = {ports[i]}\n' for i, host in enumerate(hosts)
        ),
    )
    for each in taken:
        each.close()
    done = ask("init", file, "--data", "data", "--start-in", "1s")
    if done.returncode:
        raise RuntimeError(done.stderr)
    return ports


def start(i, *more, file="fed.toml"):
    nodes[i] = spawn(f"n{i}.log", "node", file, "--data", "data", "--name", f"n{i}", "--no-realtime", *more)


def end(i, how=signal.SIGKILL):
    nodes[i].send_signal(how)
    nodes[i].wait(30)


def until(test, seconds, what=None):
    limit = time.monotonic() + seconds
    while time.monotonic() < limit:
        if found := test():
            return found
        time.sleep(0.05)
    if what:
        raise RuntimeError("gave up waiting for " + what)


def healthy():
    until(lambda: ask("status", "--timeout", "2s").returncode == 0, 40, "health")


def tail(*ports):
    spawn("tail.log", "tail", *ports, "--follow", "--from-start")
    return lambda: [json.loads(line) for line in read("tail.log").split("\n")[:-1] if line.startswith("{")]


def main():
    folder = tempfile.mkdtemp(prefix="tw-repro-")
    os.chdir(folder)
    try:
        showed, evidence = scenario()
        code = int(showed)
    except Exception as error:
        code, evidence = 2, f"cannot judge: {error!r}"
    for child in children:
        child.kill()
        child.wait()
    shutil.rmtree(folder, ignore_errors=True)
    print(evidence)
    sys.exit(code)


FILE = """
module = ["north.py", "south.py"]
[ingress.gate]
[federate.north]
type = "North"
[federate.south]
type = "South"
[[connect]]
from = "gate"
to = "north.truck"
[[connect]]
from = "gate"
to = "south.truck"
"""

MODULE = """
import decimal
import tagwarden as tw
%s

class %s(tw.Federate):
    truck = tw.Input(int)
    bill = tw.Output(int)

    @tw.on(truck, writes=[bill])
    def weigh(self, tenths: int) -> None:
        self.bill.set(int((decimal.Decimal(tenths) / 10).quantize(1)))
"""


def scenario():
    write("money.py", "import decimal\ndecimal.getcontext().rounding = decimal.ROUND_HALF_UP\n")
    write("north.py", MODULE % ("" if CONTROL else "import money", "North"))
    write("south.py", MODULE % ("import money", "South"))
    write("fed.toml", FILE)
    init(["127.0.0.1"])
    start(0)
    healthy()
    bills = tail("north.bill", "south.bill")
    ask("publish", "gate", input="125\n", check=True)
    until(lambda: len(bills()) == 2, 8, "two bills " + read("tail.log"))
    got = {bill["port"]: bill["value"] for bill in bills()}
    return got["south.bill"] != 13, f"12.5, rounded half up, was billed {got}"


main()
