"""The promises to publishers, subscribers and sinks."""

import json
from bisect import bisect_left

from .record import Json, Message, Record, message_of, whole_lines
from .verdict import Verdict
from .wiring import MS, Federate

Streams = dict[str, list[Message]]
ORIGIN_ERROR = 500 * MS  # The recorder's clock is behind the tags' by as long as `status` takes to print.


def checked_message(line: Json, verdict: Verdict) -> Message:
    message = message_of(line)
    if line["id"] != "{}@{}+{}".format(line["port"], *message.tag):
        verdict.fail("stable id", f"{line['id']} has the tag {message.tag}")
    return message


def find(stream: list[Message], message: Message) -> int:
    return bisect_left(stream, message.tag, key=lambda each: each.tag)


def durable_stream(record: Record, name: str, verdict: Verdict) -> list[Message]:
    """All that the durable subscriber read, less its repeats. The other checks rest on these streams."""
    stream: list[Message] = []
    for path in record.runs(name, "durable"):
        before = None
        for line in whole_lines(path):
            message = checked_message(json.loads(line), verdict)
            if before and message.tag <= before:
                verdict.fail("order", f"{path.name} has {message.tag} after {before}")
            before = message.tag
            if stream and message.tag <= stream[-1].tag:
                verdict.checked["lines read again by a restarted durable subscriber"] += 1
                if stream[find(stream, message)] != message:
                    verdict.fail("same content", f"{path.name} has {message}, which an earlier run did not")
                continue
            expected = stream[-1].token[0] + 1 if stream else 1
            if message.token[0] != expected:
                verdict.fail("no gap", f"{path.name} has number {message.token[0]} in place of {expected}")
            stream.append(message)
    verdict.checked["messages read by durable subscribers"] += len(stream)
    return stream


def check_cursor_subscriber(record: Record, name: str, streams: Streams, skew: int,
                            verdict: Verdict) -> None:
    exits = {event["output"]: event for event in record.events("exit")}
    places: dict[str, int] = {}  # By stream: the next message that is owed.
    for path in record.runs(name, "cursor"):
        for text in whole_lines(path):
            line = json.loads(text)
            message, sender = checked_message(line, verdict), line["port"].split(".")[0]
            stream = streams[sender]
            place = find(stream, message)
            if place == len(stream):
                continue  # It outlived the durable subscriber.
            if stream[place] != message:
                verdict.fail("same content", f"{path.name} has {message}, and others {stream[place]}")
            elif places.get(sender, place) != place:
                verdict.fail("cursor", f"{path.name} has {line['id']} in place of no. {places[sender] + 1}")
            places[sender] = place + 1
            verdict.checked["messages read by cursor"] += 1
        if ended := exits.get(path.name):
            if "replay window" not in ended["said"]:
                verdict.fail("clients go on", f"{path.name} ended with {ended['code']}: {ended['said']}")
            # A port that has printed nothing yet has an unknown place, which may be old.
            elif set(places) == ports_of(record, path.name):
                oldest = min(streams[sender][place - 1].tag[0] for sender, place in places.items())
                if ended["now_ns"] + ORIGIN_ERROR + skew < oldest + record.wiring.replay_window:
                    verdict.fail("cursor", f"{path.name} was refused a cursor within the replay window")
            verdict.checked["cursors refused as too old"] += 1
            places.clear()


def ports_of(record: Record, output: str) -> set[str]:
    command = next(event["command"] for event in record.events("start") if event["output"] == output)
    return {word.split(".")[0] for word in command[1:command.index("--follow")]}


def check_ingress(record: Record, port: str, stream: list[Message], settled: bool, skew: int,
                  verdict: Verdict) -> None:
    lines = record.sent(port)
    saved = 0
    for path in record.runs(port, "receipts"):
        known = saved
        for number, receipt in enumerate(map(json.loads, whole_lines(path)), 1):
            if receipt["line"] != number or not receipt["saved"] or number > len(lines):
                verdict.fail("receipts", f"{path.name} has {receipt} for line {number} of {len(lines)}")
            elif number <= known and not receipt["earlier"]:
                verdict.fail("saved is kept", f"{path.name}: line {number} was saved, then taken as new")
            verdict.checked["lines sent again and passed over"] += receipt["earlier"]
            saved = max(saved, number)
    sent = [line for line in lines if line]
    owed = sum(1 for line in lines[:saved] if line)
    verdict.checked["ingress messages saved"] += owed
    if settled and len(stream) < owed:
        verdict.fail("saved is kept", f"{port} has {len(stream)} messages of {owed} that were saved")
    if len(stream) > len(sent):
        verdict.fail("ingress", f"{port} has {len(stream)} messages, and only {len(sent)} were sent")
    for line, message in zip(sent, stream):
        if message.token != line.token or message.tag != (line.tag or message.tag):
            verdict.fail("ingress", f"{port} was sent {line} and has {message}")
        elif not line.tag and message.tag[0] < line.written_ns - skew:
            verdict.fail("never early", f"{port} stamped {line} with {message.tag}")


def check_sink(record: Record, name: str, streams: Streams, horizon: int, skew: int,
               verdict: Verdict) -> None:
    sink = record.wiring.sinks[name]
    stream, sender = streams[sink.sender], record.wiring.federates[sink.sender]
    first_given: dict[int, int] = {}  # By place in the stream: the wall clock.
    for got in (got for instance in record.deliveries(name) for got in instance):
        place = got.token[0] - 1
        if got.id != "{}.in[0]@{}+{}".format(name, *got.tag):
            verdict.fail("stable id", f"{got.id} has the tag {got.tag}")
        if got.tardy:
            verdict.fail("not tardy", f"{got.id} is tardy at a sink that waits forever")
        if got.stale != (sink.deadline is not None and got.lag_ns > sink.deadline):
            verdict.fail("stale", f"{name} was given {got}")
        if not stream or got.tag > stream[-1].tag and place >= len(stream):
            continue  # It outlived the durable subscriber.
        if place >= len(stream) or stream[place][:2] != (got.tag, got.token):
            verdict.fail("same content", f"{name} was given {got}, which {sink.sender} did not send")
            continue
        if got.lag_ns + skew < longest_wait(sender, stream[place]):
            verdict.fail("never early", f"{name} was given {got}, sent as {stream[place]}")
        verdict.checked["deliveries to sinks" + (", repeated" if place in first_given else "")] += 1
        first_given[place] = min(got.wall_ns, first_given.get(place, got.wall_ns))
    for place, message in enumerate(stream):
        if place not in first_given:
            if message.tag[0] <= horizon:
                verdict.fail("sink", f"{name} was never given {message.tag}")
        elif first_given[place] + skew < first_given.get(place - 1, 0):
            verdict.fail("sink", f"{name} was given {message.tag} before the message before it")


def longest_wait(federate: Federate, echo: Message) -> int:
    """How long after its tag the federate must have held this one."""
    return max((federate.inputs[slot].wait or 0 for slot in echo.timed_out), default=0)
