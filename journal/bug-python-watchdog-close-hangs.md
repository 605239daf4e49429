# Closing a Python watchdog during a command hung, and stopped nothing

**Found by** a model testing the clients from outside (`wire-watchdog-close-hangs-in-command`). A SIGTERM handler that closed the watchdog never returned.

**Cause.** The devices were stopped when the last user let go of the watchdog. That was the command, under whose `act` the handler ran, and `close` waited for it.

**Fix.** `close` stops the devices at once. On the thread of a command it does not wait for the last calls: `supervise` does, once the command has ended and its device has been stopped again.

At first every command waited so, and deadlocked if its caller held a lock that `on_lapse` needs (`fixa-watchdog-close-deadlocks-on-lock`). Now only the one that closed does, for a second at most.

**Cost.** Such a `close` takes a second, for which it waits in vain for the command.

**Test.** `test_closing_during_a_command_stops_the_device_at_once_and_after_it`, which failed before.
