"""A move waits between two applied releases, each with its tariff file. Each node then restarts.

--control: none restarts.
"""
from priced import judge_bill, restart_each, ship, start_with
from rig import CONTROL, main


def scenario():
    cluster = start_with(3)
    ship(cluster, 5)
    cluster.publish([{"port": "gate", "value": 1}])
    ship(cluster, 7)
    if not CONTROL:
        restart_each(cluster)
    return judge_bill(cluster, 5)


main(scenario)
