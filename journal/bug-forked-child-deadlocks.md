# A forked child's own client could hang

Found by a model testing the clients from outside: `clients/forked-child-client-deadlocks`. A child hung in OpenSSL, on a global lock that a thread of its parent had held at the fork.

**Fix.** The client library holds a shared lock round each use of OpenSSL, and `pthread_atfork` takes it alone. That includes destructors and the end of a thread, where OpenSSL also takes global locks.
Holding it for each turn of the client's thread would be simpler, but callbacks run there, and one that waits for Python's lock would deadlock with `os.fork`.

**Cost.** A shared lock for each read and write, and a fork waits for a handshake's step. The program's own use of OpenSSL is not covered, nor is a name's look-up.

**Test.** `Fork.AChildsOwnClientWorksWhateverOtherThreadsWereDoing`. It is skipped under sanitizers, whose own locks have the same flaw.
