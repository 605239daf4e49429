"""A backup is begun while code is on trial that fails late in the second stage (--control: once it has
gone back). It is then restored with the files that were in force before and after."""

from rig import Broken, CONTROL, main, spawn, tw, until
from versions import Port, files


def scenario():
    c = Port()
    c.park()
    c.move()
    apply = spawn(
        [
            "apply",
            files(version=2, harmful=f"(self.tag.time > {c.now() + 14 * 10**9})"),
            "--trial",
            "8s",
            "--cluster",
            "cluster.toml",
        ],
        "apply.log",
    )
    until("the trial", lambda: "members" in open("apply.log").read())
    if CONTROL:
        apply.wait(60)
    said = c.tw("backup", "b").stderr
    apply.wait(60)
    if "earlier code and settings are back" not in open("apply.log").read():
        raise Broken(open("apply.log").read())
    done = tw("restore", "b", "fed.toml", "--dry-run", ok=None)
    return (
        done.returncode != 0,
        f"{said}{done.stdout}restore with the sound files exits with {done.returncode}",
    )


main(scenario)
