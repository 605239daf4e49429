"""The roamers of the Python package and of the C library, behind one interface."""

import ctypes
import json
import sys
from ctypes import CFUNCTYPE, POINTER, Structure, byref, c_bool, c_char_p, c_int, c_int64, c_size_t
from ctypes import c_uint32, c_uint64, c_void_p, sizeof
from dataclasses import dataclass
from typing import Any, Callable

import tagwarden as tw

BANKS = ("pose", "scan")
WRITE = b'{"is":"write"}\n'
UNAVAILABLE = 3


@dataclass
class Sample:
    vehicle: str
    run: tw.u32
    n: tw.u64
    bytes: bytes


@dataclass
class Order:
    holder: str
    zone: tw.u32
    seat: tw.u32
    since_ns: int
    n: tw.u64
    time_ns: int
    bytes: bytes


Reading = tuple[int, Sample | None, int, int]  # Its port, its value, its time, and that of the port's next.


@dataclass
class Binding:
    """What a vehicle tells its roamer."""

    holder: str
    period: int
    deadline: int
    identity: str
    addresses: list[str]
    is_stricter: Callable[[Order, Order], bool]
    obey: Callable[[Order], None]
    fail_safe: Callable[[], None]
    on_trouble: Callable[[str], None]


class PythonRoamer:
    def __init__(self, to: Binding) -> None:
        client = tw.Client(*to.addresses, identity=to.identity)
        vehicle = tw.Device(period=to.period, deadline=to.deadline, write=(sys.stdout.fileno(), WRITE),
                            on_lapse=to.fail_safe)
        self.roamer = tw.Roamer(client, to.holder, "guard.brake", Order, vehicle=vehicle, obey=to.obey,
                                stricter=lambda one, other: other if to.is_stricter(other, one) else one,
                                on_trouble=to.on_trouble)
        self.ports = [self.roamer.port(bank, Sample) for bank in BANKS]
        self.stay_in, self.counts, self.poll = self.roamer.stay_in, self.roamer.counts, self.roamer.poll
        self.close = self.roamer.close

    def publish(self, reading: Reading) -> None:
        port, sample, at, then = reading
        if sample:
            self.ports[port].publish(sample, tw.Tag(at), tw.Tag(then))
        else:
            self.ports[port].advance(tw.Tag(then))

    def is_signed_off(self) -> bool:
        return self.roamer.is_signed_off

    def dropped(self) -> int:
        return self.roamer.dropped


def struct(**fields: Any) -> Any:
    return type("Struct", (Structure,), {"_fields_": [*fields.items()]})


def type_text(name: str, **fields: str) -> bytes:
    """As `tagwarden types --c` writes it, for a struct that ends in a list of bytes."""
    nodes = [["", "struct", len(fields) + 1], *([*field, 0] for field in fields.items()),
             ["bytes", "list", 0], ["", "u8", 0]]
    return json.dumps({"name": name, "fields": nodes, "facts": []}).encode()


Span = struct(data=c_void_p, size=c_size_t)
CTag = struct(time=c_int64, microstep=c_uint32)
CSample = struct(vehicle=Span, run=c_uint32, n=c_uint64, bytes=Span)
COrder = struct(holder=Span, zone=c_uint32, seat=c_uint32, since_ns=c_int64, n=c_uint64, time_ns=c_int64,
                bytes=Span)
CReading = struct(port=c_size_t, message=POINTER(CSample), size=c_size_t, tag=CTag, next=CTag)
IsStricter = CFUNCTYPE(c_bool, c_void_p, POINTER(COrder), POINTER(COrder))
Obey = CFUNCTYPE(None, c_void_p, POINTER(COrder))
OnTrouble = CFUNCTYPE(None, c_void_p, c_char_p)
FailSafe = CFUNCTYPE(None, c_void_p)
ClientOptions = struct(size=c_size_t, addresses=POINTER(c_char_p), identity=c_char_p, timeout=c_int64,
                       context=c_void_p, on_trouble=c_void_p, delay=c_int64, jitter=c_int64,
                       loss=ctypes.c_double, cut_until=c_void_p)
RoamerOptions = struct(size=c_size_t, holder=c_char_p, commands=c_char_p, command_type=c_char_p,
                       command_size=c_size_t, period=c_int64, deadline=c_int64, context=c_void_p,
                       is_stricter=IsStricter, obey=Obey, on_trouble=OnTrouble, on_arrival=c_void_p,
                       fail_safe=FailSafe, stop_bytes=Span, stop_file=c_int, stop_command=c_void_p,
                       has_own_watchdog=c_bool)


def span(data: bytes) -> Any:
    return Span(ctypes.cast(data, c_void_p), len(data))


def texts(words: list[str]) -> Any:
    return (c_char_p * (len(words) + 1))(*(word.encode() for word in words), None)


def order_at(pointer: Any) -> Order:
    got = pointer.contents
    holder, data = (ctypes.string_at(each.data, each.size) for each in (got.holder, got.bytes))
    return Order(holder.decode(), got.zone, got.seat, got.since_ns, got.n, got.time_ns, data)


class CRoamer:
    def __init__(self, to: Binding) -> None:
        self.library = ctypes.CDLL("libtagwarden-c.so.1")
        self.library.tw_error.restype = c_char_p
        client = self.get(c_void_p, "connect", byref(ClientOptions(
            sizeof(ClientOptions), texts(to.addresses), to.identity.encode())))
        self.options = RoamerOptions(  # It keeps the callbacks alive.
            sizeof(RoamerOptions), to.holder.encode(), b"guard.brake",
            type_text("Order", holder="string", zone="u32", seat="u32", since_ns="i64", n="u64",
                      time_ns="i64"),
            sizeof(COrder), to.period, to.deadline,
            is_stricter=IsStricter(lambda _, one, other: to.is_stricter(order_at(one), order_at(other))),
            obey=Obey(lambda _, order: to.obey(order_at(order))),
            on_trouble=OnTrouble(lambda _, text: to.on_trouble(text.decode())),
            fail_safe=FailSafe(lambda _: to.fail_safe()), stop_bytes=span(WRITE),
            stop_file=sys.stdout.fileno())
        self.roamer = self.get(c_void_p, "roamer_open", client, byref(self.options))
        sample = type_text("Sample", vehicle="string", run="u32", n="u64")
        self.ports = [self.get(c_size_t, "roamer_port", self.roamer, bank.encode(), sample) for bank in BANKS]

    def call(self, name: str, *arguments: object) -> None:
        while (status := getattr(self.library, f"tw_{name}")(*arguments)) == UNAVAILABLE:
            pass
        if status:
            raise RuntimeError(f"tw_{name}: {self.library.tw_error().decode()}")

    def get(self, kind: Any, name: str, *arguments: object) -> Any:
        result = kind()
        self.call(name, *arguments, byref(result))
        return result

    def stay_in(self, pools: list[str], why: tw.Sign) -> None:
        self.call("roamer_stay_in", self.roamer, texts(pools), int(why.value))

    def publish(self, reading: Reading) -> None:
        port, sample, at, then = reading
        name = sample.vehicle.encode() if sample else b""
        message = sample and ctypes.pointer(CSample(span(name), sample.run, sample.n, span(sample.bytes)))
        self.call("roamer_publish", self.roamer,
                  byref(CReading(self.ports[port], message, sizeof(CSample), CTag(at), CTag(then))),
                  c_size_t(1))

    def poll(self) -> None:
        self.call("roamer_poll", self.roamer)

    def counts(self, pool: str) -> bool:
        return bool(self.get(c_bool, "roamer_counts", self.roamer, pool.encode()))

    def is_signed_off(self) -> bool:
        return bool(self.get(c_bool, "roamer_is_signed_off", self.roamer))

    def dropped(self) -> int:
        return int(self.get(c_uint64, "roamer_dropped", self.roamer).value)

    def close(self) -> None:
        self.library.tw_roamer_close(self.roamer)
