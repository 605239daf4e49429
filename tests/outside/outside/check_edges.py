"""The promises to publishers and subscribers."""

import json
from bisect import bisect_left

from .record import Json, Message, Record, message_of, whole_lines
from .verdict import Verdict
from .wiring import MS

Streams = dict[str, list[Message]]
ORIGIN_ERROR = 500 * MS  # The recorder's clock is behind the tags' by as long as `status` takes to print.
REFUSALS = {"backdated": "is behind", "wild": "ahead of"}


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
            read_ns = max((streams[sender][place - 1].tag[0] for sender, place in places.items()), default=0)
            if "before a change" in ended["said"] and record.was_changing(read_ns - ORIGIN_ERROR,
                                                                          ended["now_ns"]):
                verdict.checked["cursors refused after a change"] += 1
            elif "replay window" not in ended["said"]:
                verdict.fail("clients go on", f"{path.name} ended with {ended['code']}: {ended['said']}")
            # A port that has printed nothing yet has an unknown place, which may be old.
            elif set(places) == ports_of(record, path.name):
                oldest = min(streams[sender][place - 1].tag[0] for sender, place in places.items())
                if ended["now_ns"] + ORIGIN_ERROR + skew < oldest + record.wiring.replay_window:
                    verdict.fail("cursor", f"{path.name} was refused a cursor within the replay window")
            verdict.checked["cursors refused as too old"] += 1
            places.clear()


def command_of(record: Record, output: str) -> list[str]:
    return next(event["command"] for event in record.events("start") if event["output"] == output)


def ports_of(record: Record, output: str) -> set[str]:
    command = command_of(record, output)
    return {word.split(".")[0] for word in command[1:command.index("--follow")]}


def check_from_start(record: Record, streams: Streams, skew: int, verdict: Verdict) -> None:
    """It is judged by its first line, since its other ports may have begun later."""
    readings = {event["output"]: event for event in record.events("reading")}
    for path in record.runs("*", "cursor"):
        line, event = next(whole_lines(path), None), readings.get(path.name)
        if line and event and "--from-start" in command_of(record, path.name):
            first = json.loads(line)
            stream = streams[first["port"].split(".")[0]]
            place = find(stream, message_of(first))
            oldest_owed = event["now_ns"] + ORIGIN_ERROR + skew - record.wiring.replay_window
            if place > 0 and stream[place - 1].tag[0] > oldest_owed and not record.was_changing(
                    stream[place - 1].tag[0] - ORIGIN_ERROR, event["now_ns"]):
                verdict.fail("from start", f"{path.name} began at {first['id']}, inside the window")
            verdict.checked["subscriptions from the start"] += 1


def check_refusals(record: Record, verdict: Verdict) -> None:
    """A run that could not reach the port exits with 2, and proves nothing."""
    for event in record.events("exit"):
        kind = event["output"].split(".")[-1]
        if kind in REFUSALS and event["code"] != 2:
            if event["code"] != 1 or not any(why in event["said"] for why in (REFUSALS[kind], "has ended")):
                verdict.fail("refused", f"{event['output']} ended with {event['code']}: {event['said']}")
            verdict.checked[f"{kind} messages refused"] += 1


def check_forgeries(record: Record, verdict: Verdict) -> None:
    """Only a port's first line can be confirmed by itself. A run may be killed, or not reach the port."""
    exits = {event["output"]: event for event in record.events("exit")}
    for event in record.events("forged"):
        output, changed = event["output"], event["line"]
        for receipt in map(json.loads, whole_lines(record.folder / output)):
            if receipt["line"] > 1 or changed == 1:
                verdict.fail("replay", f"{output} has {receipt}, though line {changed} was changed")
        if (ended := exits.get(output)) and ended["code"] != 2:
            if ended["code"] != 1 or not any(why in ended["said"] for why in ("differ", "have come again")):
                verdict.fail("replay", f"{output} ended with {ended['code']}: {ended['said']}")
            verdict.checked["replays refused, " + ("reordered" if event.get("swapped") else "changed")] += 1


def check_ingress(record: Record, port: str, stream: list[Message], settled: bool, skew: int,
                  verdict: Verdict) -> None:
    lines = record.sent[port]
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
