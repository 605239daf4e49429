"""A mock broker never gets an acknowledgement, and resends the message under a new identifier, as RabbitMQ
does. With --control it keeps the identifier."""
import socket
import struct
import threading

import books
from rig import CONTROL, main, until


def packet(head, body):
    return bytes([head, len(body)]) + body


def charge(number, amount, resent=False):
    topic = struct.pack(">H", len(books.TOPIC)) + books.TOPIC.encode()
    return packet(0x32 | 8 * resent, topic + struct.pack(">H", number) + b"\0" + str(amount).encode())


def serve(listener):
    resumed = False
    while True:
        with listener.accept()[0] as link, link.makefile("rb") as stream:
            while head := stream.read(2):
                kind, body = head[0] >> 4, stream.read(head[1])
                if (kind == 1 and b"quay-in" not in body) or (kind == 4 and not resumed):
                    resumed = resumed or kind == 4
                    break
                if kind == 1:
                    again = charge(7 if CONTROL else 1, 5, True) + charge(8, -1)
                    charges = again if resumed else charge(7, 5)
                    link.sendall(packet(0x20, bytes([resumed, 0, 0])) + charges)
                elif kind in (8, 10):
                    link.sendall(packet(kind + 1 << 4, body[:2] + bytes([0, kind == 8])))
                elif kind == 12:
                    link.sendall(packet(0xD0, b""))


def scenario(rig):
    booked = books.create(rig)
    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", rig.port))], daemon=True).start()
    rig.bridge(books.ROUTE)
    until(lambda: -1 in booked(), 30, "the last charge")
    return booked() != [5, -1], f"one charge of 5 was booked {booked().count(5)} times"


main(scenario)
