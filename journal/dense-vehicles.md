# A vehicle's tick, packed

## The problem

After [the seat's core](seat-core.md), a vehicle's tick took 48 to 51 µs in its own process, and 63 to 68 in the surge. Seven cores for 3,000 vehicles allow 23.
