"""Each input gets a new session name, as the manual says. The library stands in for most runs of `publish
--session`, to save time.  With --control the library closes its sessions, which `publish` cannot do."""
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, ECHO, ECHO_FILE, main

NAMES, THREADS = 65_536, 32


def scenario(rig):
    import tagwarden as tw

    rig.create(ECHO, ECHO_FILE)

    def run(first):
        client = tw.Client(cluster="cluster.toml")
        for number in range(first, NAMES - 3, THREADS):
            with client.publisher(f"batch-{number}", replays=True) as publisher:
                publisher.port("gate").publish(number)
                if CONTROL:
                    publisher.close_session()

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(run, range(THREADS)))
    named = [
        rig.ask("publish", "gate", "--session", f"last-{number}", input="1\n", check=False)
        for number in range(4)
    ]
    nameless = rig.ask("publish", "gate", input="1\n", check=False)
    status = rig.ask("status", check=False).returncode
    return (
        "which is the limit" in nameless.stderr,
        (
            f"exit codes of the last four named runs {[done.returncode for done in named]}, of status"
            f" {status}, of a nameless run {nameless.returncode}: {nameless.stderr.strip()[-90:]}"
        ),
    )


main(scenario)
