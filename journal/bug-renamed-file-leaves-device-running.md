# A dead node's device ran on if a release had renamed a data file

**Found by** a model testing devices from outside: `renamed-data-file-leaves-device-running`. The module asked whether its file existed, and so failed in both tries of the fail-safe process.

**Cause.** The last try showed the [earlier files](bug-fail-safe-loads-too-late.md) only to `open` and to imports.

**Fix.** It now shows them to `stat`, `access`, `os.open`, listings, `sqlite3.connect` and `ctypes` too. A listing that has lost a file leaves out newer ones. A database's copy is read-only, since a write to it would stop nothing. A mount over the folder would cover C code as well, but it needs rights that a container lacks.

**Elsewhere.** A module that falls back on a default address passed the first try, and its real device ran on. That try now notes a look for a kept file that is gone, and the last try then follows in any case. Showing gone files in the first try was turned down: a module that waits for a lock file to go would hang in both.

**Tests.** `test_a_module_looks_for_files...` and `test_a_module_falls_back...` in `python/tests/last_calls_test.py` failed before.

**Cost.** The first try reads the kept files from memory, and imports `ctypes` and `sqlite3`. Files that C code opens by itself are still today's.

**What the fix broke.** A model that tested it found `stopped-device-is-tried-with-old-key`: after a key file was rotated by name, the last try made 99 logins with the old key, and said that the stopped drive might be running. After a first try that returned, the last now makes one attempt, and the device counts as stopped in any case. `test_a_key_that_has_been_withdrawn...` failed before. One login with the old key is left, since nothing tells a rotated key from a fallback on the wrong device.

**Why that login stays.** Take a module that reads the last of `device-*.txt`, and a release that replaces `device-1.txt` with `device-2.txt`. If the file holds a key, the first try has stopped the device. If it holds an address, the first try has stopped another device, and only the last try reaches the one that runs. The fail-safe process sees the same listing, the same read and the same return in both. To spare the login would leave that device running.
