"""A client that knows only the recorded layouts of version 7, so no edit of the product can change it."""

import re
import socket
from pathlib import Path

LAYOUTS = dict(line.split(" = ") for line in
               (Path(__file__).parent / "version-7" / "layouts.txt").read_text().splitlines())
ALIASES = {"bool": "u8", "Duration": "i64"}


def fields_of(name):
    return [field.split(" ", 1) for field in LAYOUTS[name][1:-1].split(", ") if field]


def encode(kind, value):
    """A struct is a dict, and a variant is its kind's name and its value."""
    kind = ALIASES.get(kind, kind)
    if kind.endswith("?"):
        return b"\0" if value is None else b"\1" + encode(kind[:-1], value)
    if kind == "string":
        return encode("u8[]", value.encode())
    if many := re.fullmatch(r"(.*)\[(\d*)\]", kind):
        count = b"" if many[2] else encode("u32", len(value))
        return count + b"".join(encode(many[1], each) for each in value)
    if kind.startswith("("):
        return bytes([kind[1:-1].split(" | ").index(value[0])]) + encode(*value)
    if number := re.fullmatch(r"([iu])(\d+)", kind):
        return value.to_bytes(int(number[2]) // 8, "little", signed=number[1] == "i")
    return b"".join(encode(part, value[name]) for name, part in fields_of(kind))


def decode(kind, data):
    """Takes the value from the front of a bytearray."""
    kind = ALIASES.get(kind, kind)
    if kind.endswith("?"):
        return decode(kind[:-1], data) if data.pop(0) else None
    if kind == "string":
        return bytes(decode("u8[]", data)).decode()
    if many := re.fullmatch(r"(.*)\[(\d*)\]", kind):
        return [decode(many[1], data) for _ in range(int(many[2] or decode("u32", data)))]
    if number := re.fullmatch(r"([iu])(\d+)", kind):
        own = [data.pop(0) for _ in range(int(number[2]) // 8)]
        return int.from_bytes(own, "little", signed=number[1] == "i")
    return {name: decode(part, data) for name, part in fields_of(kind)}


class Call:
    """One connection to a node that has no certificates."""

    def __init__(self, port, shard=None, versions=(7, 7), levels=None):
        self.sends, self.gets = ("Question", "Answer") if shard is None else ("Request", "Reply")
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=90)
        self.stream = self.socket.makefile("rb")
        self.send_frame(encode("Hello", {
            "magic": b"tagwardn", "versions": dict(zip(("oldest", "newest"), versions)), "federation": None,
            "levels": levels and dict(zip(("lowest", "highest"), levels)),
            "purpose": ("DirectoryPurpose", {}) if shard is None else ("ShardPurpose", {"shard": shard})}))
        self.greeting = self.receive("HelloReply")

    def close(self):
        self.stream.close()
        self.socket.close()

    def send_frame(self, frame):
        self.socket.sendall(encode("u32", len(frame)) + frame)

    def receive(self, among=None):
        """Returns the message's fields, and its name under "kind"."""
        size = int.from_bytes(self.stream.read(4), "little")
        if not (frame := bytearray(self.stream.read(size))):
            raise ConnectionError("the node hung up")
        kind = LAYOUTS[f"{among or self.gets} {frame.pop(0)}"]
        message = decode(kind, frame)
        assert not frame, f"bytes are left over after a {kind}"
        return {"kind": kind, **message}

    def ask(self, kind, **fields):
        number = next(number for number in range(128) if LAYOUTS.get(f"{self.sends} {number}") == kind)
        self.send_frame(bytes([number]) + encode(kind, fields))
        return self.receive()
