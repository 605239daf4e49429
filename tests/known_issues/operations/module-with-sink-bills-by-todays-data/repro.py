"""A tariff file is edited while a move waits. The module that reads it has a sink (--control: none)."""
from priced import READS, SINK, edit_the_price_while_a_move_waits
from rig import CONTROL, main

main(lambda: edit_the_price_while_a_move_waits(READS, "PRICE", "" if CONTROL else SINK))
