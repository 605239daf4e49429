"""A run is suspended while overtaken messages are to come, and `up --verify` counts a violation. Control: no
cut."""
from rig import CONTROL, Folder, connect, main

FEDERATION = """module = "module.so"
federate.clock = { type = "Tick", count = 1000, pin = 0, copies = 1 }
federate.guard = { type = "Guard", pin = 1, copies = 1, maxwait = "600ms" }
""" + connect(
    ("clock", "guard")
)


def test():
    with Folder() as folder:
        folder.write("federation.toml", FEDERATION)
        run = folder.run(
            "up",
            "federation.toml",
            "--nodes",
            "2",
            "--data",
            "data",
            "--no-realtime",
            "--verify",
            "--for",
            "16s",
            "--stop-timeout",
            "100ms",
            "--fault",
            "at=0s,node=all,delay=150ms",
            *([] if CONTROL else ["--fault", "at=3s,node=0,cut=8s"]),
        )
        told = run.stdout + run.stderr
        if "violations" not in told:
            raise RuntimeError(told[-500:])
        lines = [line for line in told.splitlines() if "violations" in line or "overtaken" in line]
        return "overtaken messages are still to come" in told, f"exit {run.returncode}: {lines}"


main(test)
