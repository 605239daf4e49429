"""Python clients that give no type, and so must learn each field from the federation.

    python3 -m outside.untyped_client mover|archive CLUSTER_FILE RECORD

The mover sends until its input ends, with as many further fields as RECORD/fields says.
"""

import json
import select
import sys
from pathlib import Path

import tagwarden as tw

from .check_growth import extras

PADDING = "x" * 8000


def say(**line: object) -> None:
    print(json.dumps(line), flush=True)


def move(client: tw.Client, record: Path) -> None:
    with client.publisher("mover") as publisher:
        port = publisher.port("moves")
        first = number = port.saved_earlier()
        say(saved=first)
        while not select.select([sys.stdin], [], [], 0.02)[0]:
            number, known = number + 1, int((record / "fields").read_text())
            port.publish({"n": number, "known": known, "padding": PADDING, **extras(number, known)})
            say(saved=first + publisher.saved)
    say(saved=number)


def archive(client: tw.Client, _: Path) -> None:
    with client.subscribe(durable="archive") as subscription:
        for message in subscription:
            if gap := subscription.take_gap():
                say(gap=gap.messages, first=gap.first, last=gap.last)
            say(tag={"time_ns": message.tag[0], "microstep": message.tag[1]}, value=message.value)
            subscription.acknowledge()


if __name__ == "__main__":
    with tw.Client(cluster=sys.argv[2], timeout=300) as connected:
        {"mover": move, "archive": archive}[sys.argv[1]](connected, Path(sys.argv[3]))
