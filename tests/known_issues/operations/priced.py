"""A ledger that reads its price from a data file."""
from port import SOURCE, bills, park, up
from rig import until, write

READS = "import pathlib\nPRICE = int(pathlib.Path(__file__).with_name('price.txt').read_text())\n"
SINK = """
class Printer(tw.Sink):
    line = tw.Input(int)

    @tw.on(line)
    def show(self, line):
        pass
"""


def edit_the_price_while_a_move_waits(top, price, more=""):
    write("price.txt", "5")
    cluster = up(top + SOURCE.replace("self.params.price", price) + more)
    cluster.publish([{"port": "gate", "value": 1}])
    write("price.txt", "7")
    for name in cluster.names:
        cluster.kill(name)
        cluster.start(name)
    park(cluster)
    [billed] = until("the bill", lambda: bills(cluster))
    return billed != 5, f"a move that was saved while the price was 5 is billed at {billed}"
