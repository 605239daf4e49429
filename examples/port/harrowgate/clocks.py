"""Compares each host's clock with the first host's, since a trial times on one what another has tagged."""

import contextlib
import json
import os
import random
import socket
import sys
import time
from pathlib import Path

PORT = 7380
ANSWERS = 10
BETWEEN_QUESTIONS_S = 0.3


def serve(address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind((address, PORT))
        while True:
            asked, sender = listener.recvfrom(100)
            listener.sendto(asked + b" %d" % time.time_ns(), sender)


def compare(address: str, patience_s: float) -> dict[str, float]:
    """By the quickest answer. The other clock was read somewhere in its round trip."""
    trips: list[tuple[int, int]] = []
    until = time.monotonic() + patience_s
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.settimeout(0.2)
        while len(trips) < ANSWERS and time.monotonic() < until:
            with contextlib.suppress(OSError):
                caller.sendto(b"%d" % time.time_ns(), (address, PORT))
                asked, other = map(int, caller.recv(100).split())
                answered = time.time_ns()
                trips.append((answered - asked, (asked + answered) // 2 - other))
            # All hosts ask at once, and would otherwise only ever meet each other's queue.
            time.sleep(random.uniform(0, BETWEEN_QUESTIONS_S))
    if not trips:
        sys.exit(f"clocks: {address} did not tell its time")
    trip, ahead = min(trips)
    return {"ahead_ms": ahead / 1e6, "error_ms": trip / 2e6}


def judge(clocks: dict[str, dict[str, float]], limit_ms: float) -> list[str]:
    """Returns the failures."""
    return [f"clocks: that of {host} is {clock['ahead_ms']:+.1f} ms from the first host's, and the limit is "
            f"{limit_ms:g} ms. Synchronise them, as with chrony"
            for host, clock in clocks.items() if abs(clock["ahead_ms"]) - clock["error_ms"] > limit_ms]


def add_to_report(data: Path) -> list[str]:
    files = sorted(data.glob("summaries/*.clock"))
    clocks: dict[str, dict[str, float]] = {path.stem: json.loads(path.read_text()) for path in files}
    host, worst = max(clocks.items(), key=lambda each: abs(each[1]["ahead_ms"]))
    print(f"clocks: the furthest, of {host}, was {worst['ahead_ms']:+.2f} ms from the first host's, "
          f"give or take {worst['error_ms']:.2f}")
    report = data / "report.json"
    report.write_text(json.dumps({**json.loads(report.read_text()), "worst_clock": {"host": host, **worst}},
                                 indent=2))
    return judge(clocks, float(os.environ.get("MAX_SKEW_MS", 5)))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve", own]:
            serve(own)
        case ["compare", first, patience]:
            print(json.dumps(compare(first, float(patience))))
        case ["report", folder]:
            sys.exit("\n".join(add_to_report(Path(folder))[:10]) or 0)
