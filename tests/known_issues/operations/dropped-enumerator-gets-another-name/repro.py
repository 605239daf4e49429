"""Version 1 saves the enumerator `blocked`. Version 2 drops it, and version 3 gives its number to
`free_of_charge`. --control leaves out version 2.
"""
import json
import os
import shutil
import time

from rig import CONTROL, Cluster, build_all, main, write

FILE = 'module = "account.so"\n[federate.account]\ntype = "Account"\n'


def scenario():
    build_all("en.cpp", 1, 2, 3)
    os.mkdir("new")
    write("fed.toml", FILE)
    write("new/fed.toml", FILE)
    shutil.copy("v1.so", "account.so")
    cluster = Cluster()
    cluster.init()
    cluster.start()
    time.sleep(0.5)
    for version in (3,) if CONTROL else (2, 3):
        shutil.copy(f"v{version}.so", "new/account.so")
        done = cluster.tw("apply", "new/fed.toml", "--trial", "500ms", ok=(0,) if version == 2 else (0, 2))
    says = json.loads(cluster.tw("tail", "account.out", "--count", 1).stdout)["value"]
    return (
        says == "free_of_charge",
        f"apply of version 3 exits with {done.returncode}; the account that was blocked now reads as {says}",
    )


main(scenario)
