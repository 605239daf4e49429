"""A change is refused at its stop, and the hosts have the new files already (--control: they have not)."""
from rig import CONTROL, Broken, main, spawn, until
from versions import Port, files


def scenario():
    c = Port()
    ahead = c.now() + 4 * 10**9
    c.early_move(tag=f"{ahead}ns")
    until("the vehicle to be just behind", lambda: c.now() > ahead)
    stage = '[[connect]]\nfrom = "ledger.charge"\nto = "printer"\n[federate.printer]\ntype = "Printer"\n'
    file = files(price=7, more=stage, place="new" if CONTROL else ".")
    apply = spawn(["apply", file, "--stop", "--cluster", "cluster.toml"], "apply.log")
    try:
        until("the verdict", lambda: apply.poll() is not None, 25)
    except Broken:
        return c.tw("status", ok=None).returncode != 0, "apply got no verdict"
    if "the earlier plan has started again" not in open("apply.log").read():
        raise Broken(open("apply.log").read())
    return False, "the earlier plan has started again"


main(scenario)
