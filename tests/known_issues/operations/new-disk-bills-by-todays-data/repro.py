"""A release brings new code and a new tariff file while a move waits. Each disk is then replaced.

--control: each node only restarts.
"""
from priced import judge_bill, restart_each, ship, start_with
from rig import CONTROL, main


def scenario():
    cluster = start_with(5)
    cluster.publish([{"port": "gate", "value": 1}])
    ship(cluster, 7)
    restart_each(cluster, with_new_disk=not CONTROL)
    return judge_bill(cluster, 5)


main(scenario)
