"""On five nodes, a move waits for a silent vehicle (--control: it has parked). After `stop`, each host
verifies its own folder."""
from rig import CONTROL, Broken, main, tw
from versions import Port

PRINTER = """[federate.printer]
type = "Printer"
[[connect]]
from = "ledger.charge"
to = "printer.job"
"""


def scenario():
    port = Port(names="abcde", more=PRINTER)
    port.move()
    if CONTROL:
        port.park()
    if port.stop("--timeout=2s")["result"] != "stopped":
        raise Broken("the stop did not succeed")
    results = {name: tw("verify", "--stopped", "data/" + name, ok=None) for name in port.names}
    blamed = {name: done.stdout.splitlines()[-2] for name, done in results.items() if done.returncode}
    return bool(blamed), f"after 'stopped', verify --stopped finds {blamed}"


main(scenario)
