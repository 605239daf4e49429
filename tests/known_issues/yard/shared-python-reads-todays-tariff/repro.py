"""A backlog gets today's tariff from an imported file, if the two versions must share that file.

--control: it does not import pickle.
"""
from rig import CONTROL, main
from tariffs import TARIFF, judge_bills, restart_with_new_code_and_tariff


def test(r):
    restart_with_new_code_and_tariff(r, TARIFF + ("" if CONTROL else "import pickle\n"))
    return judge_bills(r, [1100, 2250])


main(test)
