"""On a simulated disk with 60 MiB free, timeout records go with the log. --control: it has 1 GiB."""
from triggered import main

main("cases_test", "*KeptIncidents.AreKeptOnADisk*", "TAGWARDEN_NEARLY_FULL", "records are lost")
