# A stop was made behind the steps of a past tenure

**Found by** the simulator, in seed 5000677: "f0 ticked at 12.46s, which other timers leave out".

**Cause.** A seat changed hands at 12.56 s, and a leader whose clock was 0.44 s behind took over. A sign-on raises the floor, so a new leader bounds a seat's furthest step by its own clock. It thus agreed to a stop at 12.449 s, and ticks that had been made lay in the gap.

**Fix.** The last step of the seat's previous tenure counts too, whatever the clock says.

**Test.** That seed, which `simulation.fleet` runs on 32 cores. It has no scripted test yet.
