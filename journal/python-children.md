# Python in child processes

## The problem

Up to 0.4.0 a node ran all its Python in one interpreter. A backlog must be billed by the code and the tariff of its time, so two versions of a module had to live side by side there. Six files of the package, about 1,000 lines, tried to keep them apart: private names for imports, a private `pickle`, stand-ins for `open` and `listdir` while a top level ran, and second runs with files hidden. They also guessed what a module was made of, from what its top level happened to read.

Each fix left a new case. Eight known issues remained, and five of them were wrong bills: a tariff in a module with a sink, in the environment, behind a cached helper, at a relative path, or read by a handler. The other three were top levels that cannot run twice in one process. An outside check then found that the standard library has ways to read a file which the stand-ins never saw.

## The decision

A module is its main file and what the key `files` declares. Each module has one child process for its federates and one for its sinks, behind a proxy that implements `abi::Type` and `abi::Instance`. The federates' child refuses every other file, and a refusal fails the call even if the code catches it. Devices stay in the node, since their fail-safes must not depend on another process.

| Considered | Why not |
|---|---|
| More tracking in one interpreter | The environment, installed packages and C extensions cannot be had twice. |
| Every `.py` file under the folder by default | That includes `tagwarden-data/node0/code`, so a module would hold its own copies. |
| Landlock | It sees C code too, but its refusal is an ordinary error. In the prototype, code that caught it billed its default of 5 for a tariff of 7, unnoticed. |
| Our own `open` and `fopen` in the child, in place of the C library's | Not built. It would see C code, and could record refusals. But OpenSSL, BLAS and their like read the host's settings as they load, and there is no way to opt out of a refusal. |
| C++ federates in children too | In the prototype, billing in children kept every brake on time. With a quarter of the port's guards in children, from none to 99.999% of brakes were on time. |

## What the hook had to learn

An audit hook alone is not enough. `python/tests/confinement_test.py` tries 50 ways to read, 10 to start a program and 21 to write. It also runs each read on a declared file, which shows that the way itself works.

| Way | What the hook alone gets | What closes it |
|---|---|---|
| SQLite | A name or URI for `connect`, and nothing for `ATTACH`. An authorizer gets no name if that is a parameter. | SQLite's own `open` is replaced through its VFS. That also makes a declared database read-only, which file modes would not do for root. |
| `os.open` with `dir_fd` | The relative name alone | It is turned into a path under `/proc/self/fd`. |
| `dbm.ndbm`, `dbm.gnu`, `ssl`'s loaders, `readline`, `mkfifo`, and `multiprocessing`'s spawn | Nothing | Each is given an event. |
| Another program | Its start, and none of its reads | It is refused. Three exact commands that libraries run as they load are let through. |
| A listing | The folder | Listings are sorted too, since each node's disk gives another order. |

Three things were wrong in the first plan.

- **Failing the call was not enough.** A cached helper that catches the refusal keeps its default, and `release` would then bill by it. So a child in which a refusal was caught is ended. The exception is not an `Exception`, so that this is rare.
- **Loading in the author's folder was not enough.** An absolute path to a declared file passes there, and fails on every node. So a command also loads a scratch copy. That doubles the time of a load.
- **The child rounded differently from its parent.** A node starts itself again to make the C library take its plain `sin` and `exp`, and gives its children the user's environment. An existing test of `replay` caught that. The child now does as its parent did.

`/etc` is refused, but for the table of media types and the bundle of certificates, which common packages read as they are imported. Debian's NumPy, pandas, openpyxl and requests then load with no refusal, and read declared tables.

An undeclared file beside the module simply does not exist on a node, so a handler with a default takes it. Refusing each missing file would catch that. But it would also fail a handler that tries one file for each customer, and stored modules that bill rightly today. It stays a stated limit, and `check` warns if the source has the name of such a file.

## Older modules

Their names are in logs, so their files stay where they are, in `with/`, `own-data/` and `read/`. The migration adds today's declared files in `given/`, which is no part of the name. Such a module runs from a scratch copy with all of those in one folder.

A given file could reprice a backlog, as when a top level takes the latest tariff in a folder, or imports a discount if there is one. But we know what such a top level had: all its imports, and from format 5 all that it opened. So a given file that it imports or opens is withheld until it has run, unless it fails without.

## Deaths and limits

The proxy keeps each instance's last saved state and its turns since, and rebuilds only the instance that is called. So a second death is that call's alone. The watchdog reads the child's own processor time and state, as it does a thread's. A child's start and a wait for a processor do not count, and a child that someone has suspended is replaced without blame.

A child is not tied to its parent by `PR_SET_PDEATHSIG`, which fires when the starting *thread* ends. It watches a pipe, which also closes when a node starts itself anew.

`_contexts.py` stays. The federates of one module still share a process, and a handler's import may set `decimal`'s rounding for each of them.

## Figures

The prototype, under the unchanged node on 12 shared cores, took 0.6 to 1.0 µs for a direct step, 1.6 to 2.4 µs with both sides spinning, and 58 to 79 µs with both sleeping. A child took 106 to 175 ms to start.

These are of one federate that echoes a message, called with no engine around it. They are the medians of three alternating runs, on 32 shared cores with a load of about 15.

| A step, in µs | In the node (0.4.0) | In a child |
|---|---|---|
| 8 bytes each way, one after another | 0.46 | 1.3 |
| 8 bytes, after a pause of 1 ms | 9 | 113 |
| 64 KiB each way | 1.7 | 107 |
| 1 MB each way | 39 | 1,600 |
| A load by a command, in ms | 130 | 239 |

`python/tests/rates.py federates` runs a chain of 20 federates in a node, with its log in memory. These are three alternating runs, with a load of about 40.

| Reactions a second | 0.4.0 | With children |
|---|---|---|
| Python, small | 449,000 to 531,000 | 179,000 to 213,000 |
| Python, 64 KiB | 8,600 to 11,600 | 2,300 to 2,500 |
| C++, small, as a control | 1,459,000 to 1,693,000 | 1,448,000 to 1,646,000 |

So right bills cost Python about 60% of its peak rate with small messages, and 75% with large ones. A first measurement halved C++ too, because it began before the federation's start, which now comes later.

A large message is copied about ten times on its way there and back, and both sides fall asleep meanwhile. Spinning for 1 ns more for each byte sent (67e577e9, reverted in 231cedd6) gave 78 to 187 µs for 64 KiB against 134 to 164, and was no faster for 1 MB. Writing messages straight into the shared box, and sending all of a tag's turns at once, are the next things to try.
