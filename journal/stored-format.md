# Freezing the stored format

## The problem

The format is the fields of about a hundred structs, encoded in order. So adding a field to a plan or a note changes it, and no test noticed, because each wrote its data with the code that then read it.
The [baseline's](baseline.md) folders stopped opening in just that way, under the same version number.

## What pins it

| Option | Verdict |
|---|---|
| A schema language with field numbers | Not built. It would allow fields to be added, but a number for each field undoes the [packing of notes](one-disk.md#fewer-bytes). |
| Expected bytes for each record, written by hand | Not built. It says nothing of whether a node can go on from them. |
| **Folders that real nodes wrote** | They cover whatever a run really does, from the label to the replay. But a short run has no quarantine and no overtaken range. |
| **A list of every stored struct's fields** | The compiler gives the names, so it costs one small test, and it covers the rare records. It cannot see a changed meaning or a reordered enum. |

The last two are both kept. The folders are an archive, since they are 75 MB of mostly zeros and compress to 0.23 MB.

A folder's tags count from a date, so a test of it could pass this year and fail the next, or on a host whose clock is behind. The writer therefore sets the nodes' clocks back by 3,000 days.
Every run of the test is then a restart after eight years or more. The one timer skips, or the killed folders would have all those ticks to catch up.

There are no keys in it: nodes on loopback need none, and a certificate would expire.

## What checking each file found

- The readings of `--measure`, the release samples and the mark of a staged change had no version. They have one now.
- **`verify` passed a log of a later format.** Its reader expected any error but damage to come from a node that was trimming, and took the log for empty. The same went for a log that could not be opened.
  Now only a trim, a cut or a missing log is passed over.

## Format 2: growing without converting

The first fixes after the release needed new fields in the plan and in several notes.

| Option | Verdict |
|---|---|
| Convert a folder at its first start | Not built. A log can be 16 GiB, the copies must stay byte for byte alike, and every step needs to survive a power cut. |
| A frozen copy of each old struct, with a function from it | Not built. One field in `FederateSpec` would freeze `ShardSpec`, `Plan` and `NodePlan` too. |
| Let a note end early | Considered first. It needs no version, but the structs inside a note could never grow, and `Checkpoint` holds most of the others. |
| **A struct says how many fields it had** | One line for each. A file's envelope has its format, and a note that has grown gets a new id, so a log holds both kinds and nothing is ever rewritten. |

The list of layouts is now checked for each format, so a field that is added without that line fails the test.

A plan's fingerprint is a hash of its fields, and a later planner need not arrive at the same plan. So the fingerprint in a folder is now only a name, and a lost disk is replaced from the stored plan.

## Format 3: more than C++

The archives of formats 1 and 2 have only C++ federates, so nothing checked kept Python code or a bridge's session. That of format 3 has both, killed and stopped, written by the released build.
The bridge's sets include Mosquitto's file, since half of a session is at the broker. In the killed one a message is saved and not acknowledged. My first try paused the nodes for five such messages, and only two were saved, so it is now one.
The module was stripped first: with its debugging information the archive took 1.6 MB, and without it 0.65 MB.
