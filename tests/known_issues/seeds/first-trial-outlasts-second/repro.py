"""A clock goes back between the two trials of an `apply`, so the second ends before the first."""
from simulated import main

main(7319445, "[trials]")
