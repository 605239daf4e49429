"""Amid power losses and restarts, a step is late, and its recorded cause fits no fault."""
from simulated import main

main(809362, 'nothing explains "frozen"')
