"""`incidents` on a restored federation. --control asks the original."""
import shutil

from rig import CONTROL, main, tw
from hosts import up


def scenario():
    c = up()
    c.tw("backup", "daily")
    if not CONTROL:
        c.kill()
        shutil.rmtree("data")
        c.tw("restore", "daily", "fed.toml", "--data", "data")
        c.start()
    done = tw("incidents", "data", ok=None)
    return (
        done.returncode != 0,
        f"with every folder, incidents exits {done.returncode}: {done.stderr.strip()}",
    )


main(scenario)
