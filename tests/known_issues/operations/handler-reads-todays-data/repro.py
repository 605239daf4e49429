"""A tariff file is edited while a move waits. Only a handler imports the file that reads it.

--control: the top level imports that too.
"""
from priced import READS, edit_the_price_while_a_move_waits
from rig import CONTROL, main, write

LATE = "def price():\n    import rates\n    return rates.PRICE\n"


def scenario():
    write("rates.py", READS)
    return edit_the_price_while_a_move_waits("import rates\n" * CONTROL + LATE, "price()")


main(scenario)
