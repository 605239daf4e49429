"""A live `apply` alters a ledger whose driver has been applied, but not restarted (--control: it has)."""
from driver_behind import scenario
from rig import main

main(lambda: scenario(stops=False))
