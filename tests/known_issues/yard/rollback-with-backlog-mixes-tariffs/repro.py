"""Code that is applied again while its backlog waits has one tariff for both the old moves and the new.

--control: a third version is applied instead.
"""
from rig import CONTROL, main, write
from tariffs import MODULE, judge_bills, restart_with_new_code_and_tariff


def test(r):
    restart_with_new_code_and_tariff(r)
    version = 3 if CONTROL else 1
    write("bill.py", MODULE % version)
    r.must("apply", "federation.toml", "--trial=1s", quiet=False)
    return judge_bills(r, [1100, version * 1000 + 250])


main(test)
