"""A file that a module seeks by a relative path is added while a move waits (--control: by `__file__`)."""
from port import SOURCE, bills, park, up
from rig import CONTROL, main, until, write

FILE = "pathlib.Path(__file__).with_name('price.txt')" if CONTROL else "pathlib.Path('price.txt')"
TOP = f"import pathlib\nFILE = {FILE}\nPRICE = int(FILE.read_text()) if FILE.exists() else 5\n"


def scenario():
    cluster = up(TOP + SOURCE.replace("self.params.price", "PRICE"))
    cluster.publish([{"port": "gate", "value": 1}])
    write("price.txt", "7")
    for name in cluster.names:
        cluster.kill(name)
        cluster.start(name)
    park(cluster)
    [billed] = until("the bill", lambda: bills(cluster))
    return billed != 5, f"a move that was saved while the price was 5 is billed at {billed}"


main(scenario)
