"""An `apply --stop` alters a ledger whose driver has been applied, but not restarted (--control: it has).

A factor of 10 leaves a driver by one `apply`, and comes to its ledger by the next. The releases bill
10, 1 and 10."""
import shutil
import time

from releases import HEAD, SCALE, Books, compile_text, printed, printer, stage
from rig import CONTROL, main, runs, until, write

FILE = """module = ["ledger.py", "scale.so"]
ingress.scale = { driver = "Scale", pin = "a" }
federate = { ledger = { type = "Ledger", complete = true }, printer.type = "Printer" }
connect = [{ from = "scale.out", to = "ledger.move" }, { from = "ledger.out", to = "printer.move" }]
"""


def write_release(driver, ledger, more=""):
    shutil.copy(f"scale-{driver}.so", "scale.so")
    write("ledger.py", HEAD + stage("Ledger", ledger) + printer(1))
    write("fed.toml", FILE + more)


def scenario():
    for factor in (1, 10):
        compile_text(SCALE, f"scale-{factor}.so", f"-DFACTOR={factor}")
    write_release(10, 1)
    books = Books()
    write_release(1, 1)
    books.apply("--trial=0s")
    if CONTROL:
        books.tw("restart", "--allow-outage", timeout=120)
        until("the new driver", lambda: printed()[-1] == 1)
    write_release(1, 10, 'subscriber.bills.from = "ledger.out"\n')
    said = books.apply("--trial=0s", "--stop", result=None)
    books.await_copies()
    time.sleep(2)
    return 100 in printed(), f"apply said '{said['result']}', and the bills were {runs(printed())}"


main(scenario)
