# What was written twice

A review named several pieces of logic that stood in two or three places. A search for runs of six lines that are alike found 117 pairs, of which only 8 were the same to the letter, all in tests.
A pair was merged if one change would have had to be made in both, and the result was simpler.

## The encodings

Four readers and three writers took lists, optionals and structs apart: the SDK's codec, the reader of older formats, the packed notes and the summaries. They had drifted in small ways. Only two cleared a list before filling it, and only one
checked a count against the bytes that were left. Now `write_parts` and `read_parts` do that, and an encoding handles its own numbers and containers.

A policy class that owns the recursion was the other design, and was not built. Python's extension overloads `encode` and `decode`, and a walk of one level that calls the encoding back keeps such overloads at any depth.

Instructions for one value, counted by callgrind at `-O2`. The bytes were the same.

| Value | Writing, before | After | Reading, before | After |
|---|---|---|---|---|
| A `Timeout` | 282 | 261 | 407 | 381 |
| A `Snapshot` with two inputs | 1,047 | 1,032 | 3,443 | 3,501 |
| A state with six containers | 714 | 740 | 2,496 | 2,330 |
| A reply with 20 messages | 4,014 | 3,955 | 9,503 | 9,481 |

The first version read the reply in 10,018. The lambdas were the suspect, but forcing them inline changed nothing. The compiler was calling `take`, which its `throw` made too large to inline, so the throw moved out of line.

## `change --old-module`

It loaded the old module as any other, after the new one. So it got the new one's libraries and Python files wherever the names were the same, replayed differently, and the change was refused. Kept code is already loaded apart, but that needs the list of a module's files.

| Finding the files | Verdict |
|---|---|
| Follow `RUNPATH` and Python's search path ourselves | Not built. It writes two loaders' rules a second time. |
| Ask `ld.so --list` | Not built. It does nothing for Python. |
| Load the module in a child process, which reports them | Chosen. It is the code that decides what a node keeps. The module's constructors run twice. |

## Left apart

| Pair | Why |
|---|---|
| Writing to a socket, in a node and in a client | Reading is shared (`framing::ReadBuffer`), and TLS always was. A node writes without blocking, from shared bodies and within a ration. A client swaps one buffer, in 14 lines. |
| `history::Ranges` and Boost.ICL | It is a stored list that grows at its end and shrinks at its front. Nothing joins or splits ranges, and an interval set would join two that touch. |
| `audit::LinkCheck` and the digests of `merge` | They share the fingerprint and the sum. One matches ranges of entries as they are read. The other compares two totals, since a sum for each entry is [too much to carry between hosts](scale.md). |
| The other tests' `Counter`, `Printer` and `Ledger` | Their ports or their faults differ, and the stored folders' types must never change. |
