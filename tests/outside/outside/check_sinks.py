"""The promises to sinks."""

from itertools import pairwise

from .check_edges import Streams
from .check_stalls import Span, overlaps
from .record import Instance, Message, Record, Token
from .verdict import Verdict
from .wiring import FOREVER, Federate


def check_sink(record: Record, name: str, streams: Streams, horizon: int, skew: int,
               verdict: Verdict) -> None:
    sink = record.wiring.sinks[name]
    stream, sender = streams[sink.sender], record.wiring.federates[sink.sender]
    first_given: dict[int, int] = {}  # By place in the stream: the wall clock.
    contents: dict[str, Token] = {}
    among_strangers = spans_among_strangers(record)
    for got in record.deliveries(name):
        place = got.token[0] - 1
        if contents.setdefault(got.id, got.token) != got.token:
            verdict.fail("same content", f"{got.id} was given as {contents[got.id]} and as {got.token}")
        if got.id != "{}.in[0]@{}+{}".format(name, *got.tag):
            verdict.fail("stable id", f"{got.id} has the tag {got.tag}")
        if got.tardy:
            verdict.fail("not tardy", f"{got.id} is tardy at a sink that waits forever")
        if got.stale != (sink.deadline is not None and got.lag_ns > sink.deadline):
            if got.stale and sink.deadline is not None and overlaps(
                    among_strangers, record.origin + got.tag[0], got.wall_ns):
                verdict.checked["commands whose age was not known, just after a node had started"] += 1
            else:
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

    instances = record.instances[name]
    if sink.pinned and len(hosts := {instance.host.name for instance in instances}) > 1:
        verdict.fail("pinned", f"{name} ran on {sorted(hosts)}")
    check_order_in_each_process(name, instances, verdict)
    for instance in instances:
        check_lags(name, instance, record.origin, skew, verdict)


def spans_among_strangers(record: Record) -> list[Span]:
    """A node that has yet to hear its peers' clocks may not know a command's age, which is then stale.
    That lasts from its start until `status` has twice found every node up and every shard current."""
    acquainted = [answer for answer in record.events("status")
                  if answer["current"] and not answer["down"]
                  and {*record.shards_at(answer["asked_ns"]).values()} <= {*answer["current"]}]
    spans = [(start["wall_ns"], start["wall_ns"]) for start in record.events("node started")]
    spans += [(record.origin + change["began_ns"], record.clients_origin + change["ended_ns"])
              for change in record.events("change")]
    spans += [(restart["began_ns"], restart["wall_ns"]) for restart in record.events("restart")]
    return [(began, [*(answer["wall_ns"] for answer in acquainted if answer["asked_ns"] > ended),
                     FOREVER, FOREVER][1]) for began, ended in spans]


def longest_wait(federate: Federate, echo: Message) -> int:
    """How long after its tag the federate must have held this one."""
    return max((federate.inputs[slot].wait or 0 for slot in echo.timed_out), default=0)


def check_order_in_each_process(name: str, instances: list[Instance], verdict: Verdict) -> None:
    """This needs no clock, so it also finds messages that were swapped within the skew."""
    owners: dict[int, int | None] = {}  # By number: the one instance that ever had it.
    for index, instance in enumerate(instances):
        for got in instance.given:
            owners[got.token[0]] = index if owners.get(got.token[0], index) == index else None
    for index, instance in enumerate(instances):
        had: set[int] = set()
        for got in instance.given:
            number = got.token[0]
            if owners.get(number - 1) == index and number - 1 not in had:
                verdict.fail("sink", f"{name} was given {got.tag} ahead of its turn")
            had.add(number)


def check_lags(name: str, instance: Instance, origin: int, skew: int, verdict: Verdict) -> None:
    """`stale` follows from the lag, so that must be true. A process may be paused between working it out and
    the delivery, so it is held against the time of the delivery before."""
    for before, got in pairwise(instance.given):
        if got.lag_ns + skew < before.wall_ns - origin - got.tag[0]:
            verdict.fail("lag", f"{name} was told too short a lag for {got}")
