# The federation file

## The problem

The port has 20,000 federates and 30,000 connections, with irregular wiring: zone sizes and customers follow a Zipf curve. Its
file should be a page or two, a three-federate file should still be obvious, and a mistake in a bank of 3,000 should be
one message and not 3,000.

## Templates

| Option | Finding |
|---|---|
| A flat file, written by a script | Measured, since the format allows it: 200,000 federates and 100,000 connections declared one by one take 3.1 s and 262 MiB to check, and nobody can review them. |
| Index expressions, such as `zone[i / 15]` | Not built. They need a parser and an evaluator, and a Zipf layout is not arithmetic, so tables would be needed as well. |
| Banks, and data tables for whatever is irregular | Chosen. The port is 154 lines and four CSV files. Its 199,992 federates and 302,438 connections at scale 10 load in 0.37 s and 165 MiB, and 1.3 s with planning. Scale 1 loads in 0.034 s. |

The figures are single runs on a busy 32-core virtual machine.

What regular structure remains is covered by `{ cycle }`, `{ start, step }`, ranges with `by`, and `chain`. A column is
`{ column = "zone" }` rather than `"$zone"`, so that text which starts with a dollar stays text. The one clash is a record param
with a field called `column`, `cycle`, `start` or `step`. The schema settles it: the record's own field wins.

Declarations are named tables, `[federate.lidar]`, because they read better than `[[federate]]` with a `name` key. toml++ sorts
tables by key, so source order comes from their positions in the text, which also interleaves `federate` and `ingress`.

A pin by number counts round the cluster. That lets one file run on 1, 3 and 8 nodes, at the price that `pin = 9` on four nodes is not
an error. A pin by name is checked.

## Tables

Boost.Tokenizer was the first thought for CSV, as Boost is already a dependency. Its source shows that it treats a backslash as an
escape and drops a doubled quote, so a spreadsheet's `"say ""hi"""` would be misread in silence. libcsv follows RFC 4180 and has a strict
mode. It reports no line numbers, so it is fed one line at a time.

Every cell stays text until the schema of its destination is known. So `007` keeps its zeros in a string param.

The port's files were rewritten in 85 ways (byte order marks, line endings, encodings, separators, title rows, number formats). None was
misread in silence. Two results led to changes: `3.0` in a column of whole numbers was refused, though data tools write that when a column has
gaps; and a title row above the header gave a list of empty column names. [Keys](keys.md#numbers-and-titles) has how titles and decimal commas came to be read.

## One message for each cause

- A value is converted once for the whole bank where it can be, and a column stops at its first bad cell.
- A declaration with an unknown type stays known by name, so references to it add nothing.
- A connection whose receiver cannot be resolved silences the check for unwired inputs, since it may be the missing one. The price is that a
  really unwired input shows only on the next run.
- The planner runs only on a file with no other problem. Cycles in a half-wired graph would mislead.

## What went wrong

toml++ 3.3 limits the nesting of values but not of dotted keys. A key of 300,000 parts overflowed the stack, so long runs of dots are
refused before parsing. That check does not understand quoting, and a file written to defeat it can. A federation file names a native
module, so it is trusted already.
