# A holder's name could steer the operator's terminal

**Found by** a model testing the clients from outside (`fleet-prints-escape-codes`). `fleet` printed a name with an escape code and a line break as it was.

**Cause.** A holder's name is any bytes, and no command escaped what clients had chosen.

**Fix.** `printable` escapes control characters in every table, and in the lines of `force-off`, `readmit`, `incidents` and `verify`. The sentences of `status`, `why`, `replay`, `change`, `restore`, reports, errors and the node's log are escaped too.
Those keep line breaks and tabs, which tracebacks need, so a name can still break a line there. Names are not refused, since vehicles and stored tenures may have them already.

**Cost.** An exception's colours show as codes in the log.

**Test.** `FleetReport.ANameCannotSteerTheTerminalOrForgeARow`.
