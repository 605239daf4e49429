# A table of numbers, sorted and edited at once, swapped its members' states

**Found by** a model reading the code, and shown by one testing the operator's tools (`operator-k12-sorted-and-edited-rows`).

`vehicle,rate` had all its rates raised and was sorted by falling rate. Vehicle 101 got the 9,000 of vehicle 103.

## Cause

Only a column of words counted as names. Without one, rows were compared whole, and no evidence of a move was taken for evidence of none.

## The first fix, which guessed better

The burden of proof is turned round. A row whose settings changed must show that it stayed, by its whole hash or by its name. If two cannot, they may have swapped, and the change asks for a key.
One is enough if it is the last that both tables have and their lengths differ, since it may have come from past the end.

That alone would refuse a yearly rise of all rates, which the manual allows. So where no column has distinct words, one of distinct numbers names the rows. A column that counts from 0 or 1 is passed over:
a spreadsheet fills it in again after a sort.

| Option | Verdict |
|---|---|
| Refuse if any one setting has its old values in another order | Catches this table, but not one whose numbers are no param. |
| Refuse whenever several nameless rows change | Sound, and refuses the plain rise. |
| That, with numbers as names | Chosen. |

A setting that is the same in all rows says nothing, and nor does a column that nothing reads, so `up` still starts after such an edit.

My first version trusted a number as it does a word, and looked no further. A model that tested it sorted a table whose first column was 10, 20, 30, which had been refused before (`fix1-number-column-hides-moved-rows`).
Now a number silences no other evidence, and proves nothing while any setting has a value in another row. To look only at settings with distinct values missed a table with two equal rates (`fix3-repeated-rate-hides-sort`). Its mark has sixteen bits cleared, since a new field would alter each stored plan's fingerprint.

## The second fix: no guess

A table whose first column was 10, 20, 30 from a formula, with all rates raised and then sorted, still passed (`lead-sorted-rows-swap-states`). That was the fourth table to beat the rules, which had grown to 241 lines.
No rule can work. Any two tables of one length are explained both by edits in place and by a sort with other edits, and only the user knows which column says who a row is. That is what `key` states.

So a row without a key must now stay as it was, by the hash of all its cells that the plan already had. Rows may still be added or removed at the end, where every other place provably keeps its row.
The hash is a sum over cells, so the cell of a new key column can be taken out of it: a table may get its key column and its `key` in one change.

| Option | Verdict |
|---|---|
| Demand a key of every table from the start | It would refuse each existing file at the upgrade, though most tables are never edited. |
| Refuse only if the bank's own members have state | A table of ports has none, and yet its sort would swap the accounts that are paired with it by index, or the totals that a hub keeps by slot. Queues and sessions count too. Nearly every table reaches some state. |
| Allow an edit of a single row | "1 2 3 3" to "1 3 3 3" is one edit, and also a deletion and an addition. |
| Treat an edited row as a removed member and a new one | It reuses the lists of losses, but they advise `--drop-state`, where the user wants a key. |
| Refuse any edit of a row without a key | Chosen. |

The plan has only hashes, so a user who has overwritten the table may be unable to put it back. `--same-rows` is the way out: with it the user says what no comparison can know.

**Cost.** A rise of rates takes a key first, or that option. So does an edit of a column that nothing reads, since it may be the one with the names, and a start refuses it as it does an edited param.

**Limits.** A plan of format 1 has no hashes, and nor has a bank that had only a `count`. There a member must keep its params, timers, pin and peers; a sort that changes none of those is not seen. Rows that are equal in every cell cannot be told apart.

**Tests.** `Rows.*` in `misfits_test.cpp`, and `Fleet.WithoutAKey...`.
