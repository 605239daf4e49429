# Nodes without files

## The problem

Up to 0.4.0 a node loaded the modules that its host's federation file named. So a start was a second way to deploy, beside `apply`, `change` and `restore`, and the node had to guess which of them was meant. It kept a list of modules that an `apply` had replaced, noted at each generation's first start what lay on its host, and ran a host's module once only to learn its name.

Each guess had a case in which it was wrong. Five were known issues, each with a script.

| Case | What came |
|---|---|
| A `change` straight after a restore, on hosts with a later module | A move was billed 205 for 105: the later code with the restored price. |
| A seat taken during a stop, and new code at the next start | The tenure began with the old code's state, though it lay after the stop. |
| A restore on hosts with a later module, which is then applied and restarted | The brake kept the restored code, and both commands exited with 0. |
| A stop half way through a rolling restart with new code | `change` refused both modules. |
| A device's key renamed, and its node killed | The fail-safe process logged in with the withdrawn key, from its copy of the host's files. |

A sixth was found from outside. Once the applying operator's certificate had expired, `status --copies` passed and a replaced disk could not get the code, since a peer's copy counted only under a valid signature.

[Earlier fixes](bug-restore-ran-hosts-files.md) had each added a guess, and the last of them caused three regressions. A node cannot tell a module that was left on its host from the same bytes put there on purpose.

## The choice

No start brings code. A node runs what lies in `code/NAME` in its folder, and [its shards' logs](schedules.md) say which. The file `modules` holds the little that no log can: each type's first module, and the modules of the node's own devices.

| Question | Choice | Why |
|---|---|---|
| How do all folders get the same first modules? | The plan's fingerprint covers them. | `init --join` on a host with another build would otherwise begin one shard with other code than the next. The ticket has the fingerprint already, so its format stays. |
| Where does a new disk get the list? | From any node of its generation, at its first start. `init --replace` writes an empty one. | A missing list must mean an older folder. Otherwise a new disk would be migrated from a stale file. |
| What makes a peer's copy acceptable? | A SHA-256 that the list or a log gives. | A name is 64 bits of XXH3, which anyone can collide. A signature is checked once, when a module first comes, and a digest never expires. |
| When is a module loaded? | When a shard first asks, on a thread of its own. | The first modules may have been out of use for years, and each Python module costs child processes. |
| When do devices move? | `restart` tells each node the confirmed modules just before its turn. | A crash must reopen what was open. If a start took the latest, a release would reach the brakes whenever a node happened to fail. |
| What does the fail-safe process load? | The devices' stored modules. It holds their bytes in case the disk is lost. | The host's files used to be its second source, and a lost disk is one reason why a node ends. |
| What does `up` remember? | A checksum of the parsed file, its tables and its modules' names. | With the file's bytes, an edited comment would apply a stale tariff, and an edited table would go unseen. |

`up` forgets the checksum before it applies, and stores the new one only once `apply` has succeeded. So after a Ctrl-C in between, either file is applied by the next run. It gives devices the new modules before the start, since it holds the folders then and no old driver need open.

## Rejected

| Option | Why |
|---|---|
| An `up` that always applies its file | A stale file would undo an applied tariff. |
| An `up` that makes a `change` before it starts | That gives the code from the stop's very tag, but `change` refuses a folder that was killed, and would make edits that lose data without being asked. |
| One signed seed on each host, which must match the code in force | A rebuilt module never matches, nor does any amid a rolling restart. |
| Loading the host's module to say whether it differs | Its constructors would run, and a crash there would keep the node down. The node compares the main file and the declared files instead. So it does not notice a C++ module whose only change is in a library. |
| Checking a signature as of the day on which it was made | It mends expiry, but not a withdrawn certificate, and code that a log names must stay fetchable after both. |
| Migrating by `change` | It refuses killed folders. |

None of these was built.

## What went wrong on the way

- **Lazy loading switched off the check of arithmetic.** It compared the math functions that the loaded objects import, and at a node's greeting none is loaded any longer. It now reads the stored files, which also covers applied code. That had never been covered.
- **The fail-safe process first checked for a module and then loaded it.** A test that deleted a killed node's folder at once fell between the two, and the drive was not stopped. It now takes its own copy when a load fails and the files are gone.
- **The migration first wrote its list and left the enumerators to the start.** A host with a contradicting module would have been refused for good, since a list is never taken back. Every check now comes before the list is written.
- **The migration gave sinks the host's module,** since no old log names theirs. With the next release already on the hosts, as was the habit, a ledger kept its logged code and its sink took the new: a check from outside billed 144 where both releases bill 120. A sink now takes the logged module that has its type. If the node's logs name none and its host's module has never run there, it takes the one that the node was last started with, which the times of the kept folders show. Devices were first left with the host's module, and a driver then fed its ledger by another release, which billed 1 for 10. They now follow the same rule.
- **An upgrade that skipped the key `files` changed a bill.** A handler no longer found its tariff, and took its default. The migration now refuses a kept module that names a file which lies beside it and is not declared. Copying that file in was rejected, since it may be a key, and modules go to every node and into backups.
- **A crash's place was given as `memfd:…`,** since all C++ is now loaded from memory. It is now the path under `code`.

## What it costs

- `init --join`, and `init --replace` with a file, need the very build that the generation began with.
- No module is deleted, so a folder grows by each release.
- A rebuilt module costs `up` about two seconds more, so that its code makes the run's first steps.
- `restart` cannot move the devices of a node that is down. `status` lists them as behind.
