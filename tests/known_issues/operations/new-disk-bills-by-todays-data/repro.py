"""A tariff file is edited while a move waits. Each disk is then replaced (--control: each node restarts)."""
import shutil

from port import SOURCE, bills, park, up
from rig import CONTROL, main, until, write

READS = "import pathlib\nPRICE = int(pathlib.Path(__file__).with_name('price.txt').read_text())\n"


def scenario():
    write("price.txt", "5")
    cluster = up(READS + SOURCE.replace("self.params.price", "PRICE"))
    cluster.publish([{"port": "gate", "value": 1}])
    write("price.txt", "7")
    for name in cluster.names:
        cluster.kill(name)
        if not CONTROL:
            shutil.rmtree("data/" + name)
            cluster.tw("init", "--data", "data", "--name", name, "--replace", cluster.ticket)
        cluster.start(name)
        until("sound copies", lambda: cluster.tw("status", "--copies", ok=None).returncode == 0)
    park(cluster)
    [price] = until("the bill", lambda: bills(cluster))
    return price != 5, f"a move that was saved while the price was 5 is billed at {price}"


main(scenario)
