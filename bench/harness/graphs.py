"""Federation files of shapes that the port does not have, for timing the commands that read them."""

from collections.abc import Callable


def banks(sources: int, relays: int) -> str:
    return f"""module = "shapes.so"
federate.source = {{ type = "Source", count = {sources} }}
federate.relay = {{ type = "Relay", count = {relays}, maxwait = "auto" }}
"""


def budget(name: str, federates: str) -> str:
    return f'budget.{name} = {{ federates = "{federates}", within = "1h" }}\n'


def connect(sender: str, receiver: str, more: str = "") -> str:
    return f'[[connect]]\nfrom = "{sender}"\nto = "{receiver}"\n{more}\n'


def chain(size: int) -> str:
    return (banks(1, size) + budget("all", "relay") + connect("source", "relay[0]") +
            connect("relay", "relay", "chain = true"))


def hub(size: int) -> str:
    return banks(1, size) + budget("all", "relay") + connect("source[0]", "relay")


def groups(size: int) -> str:
    """Each relay is apart from its source, and together with the next relay."""
    return (banks(size, size) + budget("all", "relay") + connect("source", "relay", "apart = true") +
            "".join(f'[[together]]\nfederates = "relay[{last - 1}, {last}]"\n' for last in range(1, size)))


def tenants(size: int) -> str:
    """Each relay has a budget and a durable subscriber of its own."""
    return (banks(size, size) + "".join(budget(f"own{each}", f"relay[{each}]") for each in range(size)) +
            "".join(f'subscriber.own{each}.from = "relay[{each}].out"\n' for each in range(size)) +
            connect("source", "relay"))


PLANNED: list[Callable[[int], str]] = [chain, hub, groups]
