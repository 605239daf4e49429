"""A stop comes just before the common tag of an `apply` (--control: after it). The change then moves a factor
from the ledger to the invoice, whose state it drops. Each release bills 12."""
import time

from releases import HEAD, Books, printed, printer, stage
from rig import CONTROL, Broken, main, runs, until, write

MS = 10**6
FILE = """module = ["ledger.py", "invoice.py"]
ingress.gate.tags = "client"
federate.ledger = { type = "Ledger", complete = true }
federate.invoice.type = "Invoice"
federate.printer.type = "Printer"
connect = [{ from = "gate.out", to = "ledger.move" }, { from = "ledger.out", to = "invoice.move" },
           { from = "invoice.out", to = "printer.move" }]
"""


def write_release(ledger, invoice, field="unused"):
    write("ledger.py", HEAD + stage("Ledger", ledger))
    write("invoice.py", HEAD + stage("Invoice", invoice, field) + printer(1))
    write("fed.toml", FILE)


def tag(time_ns):
    return {"time_ns": time_ns, "microstep": 0}


def scenario():
    write_release(12, 1)
    books = Books()
    books.publish([{"port": "gate", "value": 1, "tag": tag(1)}])
    write_release(6, 2)
    books.apply_until_decided()
    time.sleep(2 * CONTROL)
    promised = books.now() + 400 * MS
    books.publish([{"port": "gate", "progress": tag(promised)}])
    if books.stop()["tag"]["time_ns"] >= promised:
        raise Broken("the stop came after the client's promise")
    write_release(4, 3, "other")
    done = books.change("--drop-state", "invoice")
    if done.returncode:
        return False, "the change was refused: " + " ".join((done.stdout + done.stderr).split())
    books.start()
    books.publish([{"port": "gate", "value": 1, "tag": tag(promised + i * 50 * MS)} for i in range(1, 21)])
    until("the bills", lambda: len(printed()) > 20)
    return set(printed()) != {12}, f"moves at every 50 ms were billed {runs(printed())}"


main(scenario)
