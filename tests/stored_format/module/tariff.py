"""A file that the module imports, and that a node keeps with it."""


def fee(number: int) -> int:
    return number
