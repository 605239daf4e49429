"""Two modules call one cached reader of the tariff, and `apply` brings a new price (--control: no cache)."""
import os
import time

from port import FILE, SOURCE, bills, park
from rig import CONTROL, Cluster, main, until, write

RATES = """import functools, pathlib
%s
def price():
    return int(pathlib.Path(__file__).with_name("price.txt").read_text())
""" % ("" if CONTROL else "@functools.cache")
TOP = "import rates\nPRICE = rates.price()\n"
QUOTE = """import tagwarden as tw
class Quote(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    @tw.on(tick)
    def quote(self):
        pass
"""


def scenario():
    for folder, price in ("etc", "5"), ("desk", "7"):
        os.mkdir(folder)
        write(f"{folder}/ledger.py", TOP + SOURCE.replace("self.params.price", "PRICE"))
        write(f"{folder}/quote.py", TOP + QUOTE)
        write(f"{folder}/rates.py", RATES)
        write(f"{folder}/price.txt", price)
        write(f"{folder}/fed.toml", FILE.replace('"ledger.py"', '["quote.py", "ledger.py"]') % 5
              + '[federate.quote]\ntype = "Quote"\n')
    cluster = Cluster(file="etc/fed.toml")
    cluster.init()
    cluster.start()
    park(cluster)
    code = cluster.tw("apply", "desk/fed.toml", "--trial=0s", ok=(0, 2)).returncode
    time.sleep(2)
    cluster.publish([{"port": "gate", "value": 1}])
    [billed] = until("the bill", lambda: bills(cluster))
    return billed != (5 if code else 7), f"an apply of the price 7 exits with {code}; the bill is {billed}"


main(scenario)
