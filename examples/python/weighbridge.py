"""A client that sends three trucks and prints their bills. Run again, it charges nobody twice."""

import sys

import tagwarden as tw
from gatehouse import Bill, Truck

TRUCKS = [Truck("Ashby", 18_000), Truck("Brill", 7_500), Truck("Ashby", 2_000)]

with tw.Client(cluster=sys.argv[1]) as client:
    with client.publisher("monday", replays=True) as publisher:
        publisher.port("gate", Truck).publish_many(TRUCKS)

    with client.subscribe(durable="books", of=Bill) as books:
        while message := books.next(timeout=2):
            print(message.value)
            books.acknowledge()
