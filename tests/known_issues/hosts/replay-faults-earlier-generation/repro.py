"""`replay` of an earlier generation says that sound federates differ, though the folders keep their code."""
import glob
import time

from rig import CONTROL, Cluster, build, main, tw, write

FILE = '''module = "books.so"
federate.meter = { type = "Meter", count = %d }
federate.biller = { type = "Biller" }
connect = [{ from = "meter", to = "biller" }]
'''


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE % 2)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    time.sleep(1)
    cluster.stop()
    folders = ["data"]
    if not CONTROL:
        write("fed.toml", FILE % 3)
        cluster.tw("change", "fed.toml", "--data", "data")
        folders = glob.glob("data/*/generation-0")
    tw("replay", *folders, "--module", "books.so")
    done = tw("replay", *folders, ok=(0, 1))
    lines = done.stdout.splitlines()
    return done.returncode == 1, f"replay exited with {done.returncode}: {lines[-1]}; {lines[0]}"


main(scenario)
