"""A shard that stood for lack of room loses power. It has room at its next start, but stands 20 ms more."""
from simulated import main

main(5700448, 'nothing explains "capped"')
