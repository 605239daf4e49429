# A command that threw put the fail-safe off

**Found by** a model testing the clients from outside: `clients6-throwing-commands-feed-fail-safe`.

A moving device's bus failed, so every delivery threw, while its guard ordered STOP. The fail-safe had a relay of its own, and was never called. `status` was healthy.

**Cause.** The watchdog was fed before the command was obeyed, and nothing took that back. The node's second try then counted as a repeat, so it came as stale, returned normally, and hid the failure from `status` too.

**Fix.** If the action throws, `Watchdog::supervise` puts the timer back where it was, and the same tag may be fresh once more. If the device was in a lapse, the fail-safe fires again, since half a command may have started it.
Sinks in both languages, the Python watchdog and the roamer all go through that call. `feed` cannot know what became of a command, and is as it was.

| Option | Verdict |
|---|---|
| Fire the fail-safe at every throw | One passing error would be an emergency stop, though the next command is in time. |
| Feed the timer only after the action | A slow but sound command would lapse while it is being obeyed. |

**The first fix stopped sound neighbours**, as a model testing it showed with `fix6-throwing-device-stops-its-neighbours`. Each throw owed a fail-safe of 120 ms, and the commanding thread waited for it, so another device on that thread stopped 80 times in 10 s.
Commands now wait 5 ms at most for a device whose last command failed. `TheFailSafeOfADeviceWhoseCommandsThrow...` fails without that.

**Cost.** While commands throw during a lapse, the fail-safe is called once for each try: 59 times in 8 s in the find.

**Tests.** `Watchdog.CommandsThatThrowDoNotPutOffALapse`, `ACommandThatThrewMayBeTriedAgain` and `ACommandThatThrowsDuringALapseIsFollowedByTheFailSafe`. All three fail without the fix. In the find, the device now stops.

**Left.** `status` shows the failing sink only now and then, since a try that has become stale returns normally.
