# A table of numbers, sorted and edited at once, swapped its members' states

**Found by** a model reading the code, and shown by one testing the operator's tools (`operator-k12-sorted-and-edited-rows`).

`vehicle,rate` had all its rates raised and was sorted by falling rate. Vehicle 101 got the 9,000 of vehicle 103.

## Cause

Only a column of words counted as names. Without one, rows were compared whole, and no evidence of a move was taken for evidence of none.

## Fix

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

**Cost.** A plan of an earlier release has no mark for such a column, so the first edit of several rows there asks for a key.

**Left.** A column that a formula derives from the row's place, other than a count, passes for a name if it is the first with distinct numbers, and every value that reaches the plan is edited too. And one row that is overwritten by another vehicle's is an edit: only a key says otherwise.

**Tests.** `Rows.ThatAreAllEditedMustShowThatTheyStayed` failed before. `Rows.WithoutNamesOrMarksTheirValuesTell` had asserted that "1 2 3 3" may become "5 6 7 8", which is this bug, and now asserts the refusal.
