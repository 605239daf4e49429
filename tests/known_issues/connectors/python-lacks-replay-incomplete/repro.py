"""A Python publisher flushes in the middle of a replay, and then sends the rest. --control: at its end."""
import sys

import books
from rig import CONTROL, PREFIX, Trouble, main


def scenario(rig):
    sys.path.insert(0, f"{PREFIX}/lib/python3/dist-packages")
    import tagwarden as tw

    books.create(rig)
    charges = [10, 20, 30, 40]
    raised = None
    with tw.Client(cluster="cluster.toml") as client:
        with client.publisher("monday", replays=True) as publisher:
            publisher.port("gate").publish_many(charges)
        with client.publisher("monday", replays=True) as publisher:
            gate = publisher.port("gate")
            sent = 4 if CONTROL else 2
            gate.publish_many(charges[:sent])
            try:
                publisher.flush()
            except tw.ClientError as error:
                raised = error
            for charge in charges[sent:]:
                gate.publish(charge)
            publisher.flush()
            if not publisher.replay_confirmed:
                raise Trouble("the whole replay was not confirmed")
    if not raised:
        return False, "no flush raised an error"
    kind = type(raised)
    return kind is tw.ClientError, f"flush raised {kind.__name__}, though the publisher could go on: {raised}"


main(scenario)
