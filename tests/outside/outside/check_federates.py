"""The promises to a federate, judged from its echoes and those of its senders."""

from bisect import bisect_right
from itertools import pairwise

from .record import Late, Message, Token
from .verdict import Verdict
from .wiring import Connection, Federate, Tag


def digest(before: int, echo: Message) -> int:
    """What the module's federates compute, from their last hash and what they say that they saw."""
    words = [sum(echo.tag) + echo.edition, *(token[1] + slot for slot, token in echo.present),
             *echo.timed_out, *(late.token[1] + late.slot for late in echo.late)]
    for word in words:
        before = ((before ^ before >> 29) * 0x9E3779B97F4A7C15 + word) % 2**64
    return before


def check_steps(name: str, federate: Federate, echoes: list[Message], verdict: Verdict) -> None:
    before = 0
    for echo in echoes:
        if echo.token[1] != digest(before, echo):
            verdict.fail("state", f"{name} at {echo.tag} does not follow from the tag before")
        before = echo.token[1]
        slots = [slot for slot, _ in echo.present]
        if slots != sorted(set(slots)):
            verdict.fail("order", f"{name} at {echo.tag} got its inputs in the order {slots}")
        if not (echo.present or echo.ticked or echo.late):
            verdict.fail("order", f"{name} ran at {echo.tag} with no event")
        if len(echo.late) > 1 or any(late.delivered >= echo.tag for late in echo.late):
            verdict.fail("order", f"{name} at {echo.tag} has tardy actions with no later microstep each")
        for slot in echo.timed_out:
            if federate.inputs[slot].wait is None or slot in slots:
                verdict.fail("complete", f"{name} at {echo.tag} timed out on {federate.inputs[slot].sender}")
        verdict.checked["timeouts"] += len(echo.timed_out)


def check_editions(name: str, echoes: list[Message], applied: set[int], tariffs: set[int],
                   verdict: Verdict) -> None:
    """It runs only what was first or was applied, and comes to run the last of that code."""
    verdict.checked["moves of federates to other code"] += sum(
        before.edition != after.edition for before, after in pairwise(echoes))
    for echo in echoes:
        if echo.edition not in applied or echo.tariff not in tariffs:
            verdict.fail("no start", f"{name} ran {echo.tag} with edition {echo.edition} and tariff "
                                     f"{echo.tariff}, which nobody applied")
    if echoes and (last_given := max(applied)) != echoes[-1].edition:
        verdict.fail("new code", f"{name} ends with edition {echoes[-1].edition} in place of {last_given}")


def check_ticks(name: str, period: int, echoes: list[Message], stops: list[int], verdict: Verdict) -> None:
    """Ticks may be left out only from a stop on."""
    due = 0
    for echo in echoes:
        after_stop = any(due - period <= stop < due for stop in stops)
        if echo.ticked:
            if echo.tag != (due, 0) and not (after_stop and echo.tag[0] % period == 0 and echo.tag[1] == 0):
                verdict.fail("ticks", f"{name} ticked at {echo.tag} in place of {due}")
            due = echo.tag[0] + period


def check_connection(name: str, slot: int, connection: Connection, sent: list[Message], echoes: list[Message],
                     horizon: int, verdict: Verdict) -> None:
    """Each message is present at its tag, or else tardy once and for a reason."""
    link = f"{connection.sender} -> {name}"
    present: dict[Tag, Token] = {echo.tag: token for echo in echoes
                                 for at, token in echo.present if at == slot}
    tardy: dict[Tag, Late] = {}
    present_tags = sorted(present)
    for late in (late for echo in echoes for late in echo.late if late.slot == slot):
        if late.intended in tardy:
            verdict.fail("exactly once", f"{link}: {late.intended} was tardy twice")
        if late.intended in present:
            verdict.fail("not tardy", f"{link}: {late.intended} was processed in order, and tardy")
        if late.delivered < late.intended:
            verdict.fail("not tardy", f"{link}: {late.intended} was tardy at the earlier {late.delivered}")
        tardy[late.intended] = late
        if bisect_right(present_tags, late.intended) < bisect_right(present_tags, late.delivered):
            verdict.checked["tardy messages that fresh ones had overtaken"] += 1

    place, tag = 0, (-1, 0)
    for message in sent:
        tag = connection.arrival(message.tag)
        while place < len(echoes) and echoes[place].tag < tag:
            place += 1
        on_time, too_late = present.pop(tag, None), tardy.pop(tag, None)
        got = on_time or (too_late.token if too_late else None)
        if got is None and tag[0] <= horizon:
            verdict.fail("exactly once", f"{link}: {tag} was neither processed nor tardy")
        elif got not in (None, message.token):
            verdict.fail("same content", f"{link}: {tag} was sent as {message.token} and came as {got}")
        # The receiver can have passed a message only by a timeout, and it must have been told so.
        if not on_time and place < len(echoes) and slot not in echoes[place].timed_out:
            verdict.fail("absence", f"{link}: {echoes[place].tag} ran without {tag} and without a timeout")
        if got:
            verdict.checked["deliveries to federates, " + ("on time" if on_time else "tardy")] += 1
    for extra in [*present, *tardy]:
        if extra <= tag or extra[0] <= horizon:
            verdict.fail("same content", f"{link}: {extra} came, and was never sent")
