"""A simulated machine goes back to a snapshot of its memory as the leader dies. --control: it does not."""
from triggered import main

main("replication_test", "ResumedMachine.ThatDoesNotGoBack*", "TAGWARDEN_GOES_BACK",
     "without committed entry")
