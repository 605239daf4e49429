"""After an old disk, other code and a long outage, one copy lacks some incident records."""
from simulated import main

main(3806156, "lacks records of entry")
