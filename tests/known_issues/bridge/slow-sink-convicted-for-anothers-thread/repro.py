"""A sink's background thread crashes in each run, while another sink is in sound calls of 25 s, under a
time_limit of 60 s. --control: they take 10 ms."""
import time

from rig import CONTROL, HERE, PREFIX, boot, main, must, put, start, text, until


def run():
    must("g++", "-std=c++20", "-shared", "-fPIC", "-fvisibility=hidden", f"-I{PREFIX}/include",
         f"-DSLOW_MS={10 if CONTROL else 25_000}", f"{HERE}/module.cpp", "-o", "m.so")
    put(
        "federation.toml",
        (
            'module = "m.so"\nfederate.clock.type = "Clock"\nfederate.faulty.type = "Faulty"\nfederate.export'
            ' = { type = "Export", time_limit = "60s" }\nconnect = [{ from = "clock", to = "faulty" }, { from'
            ' = "clock", to = "export" }]\n'
        ),
    )
    (node,) = boot(wait=False)
    deaths = 0

    def ready():
        return text("n0.log").count("ready on")

    for crash in range(5):
        until(lambda: ready() > crash or node.poll() is not None, 40)
        if node.poll() is not None:
            deaths += 1
            node = start(0)
        assert until(lambda: ready() > crash, 20), text("n0.log")
        time.sleep(3)
        if "is quarantined" in text("n0.log") or crash == 4:
            break
        put("strike", "")
    print(text("n0.log"))
    named = [n for n in ("faulty", "export") if f"{n} is quarantined" in text("n0.log")]
    return (
        "export" in named,
        f"after {crash} crashes of faulty's thread, quarantined: {named}; the node died {deaths} times",
    )


main(run)
