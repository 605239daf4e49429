# Rows of totals and notes became federates

Closes `guards-totals-and-notes-become-federates`. Found by a model testing files and tables from outside.

**How it showed.** Nine common endings of a spreadsheet each gave an extra member, such as `guard[Total]` with the sum of all margins.

**Cause.** A total needed an English label in the first column and an exact sum. A note had to be one last row with one cell.

**Fix.** `table_ending.cpp` asks for two signs together, and has several of each.

| Row | Signs |
|---|---|
| Totals | A label in any column, in one of a dozen languages; and a sum within the cells' rounding, or an empty cell in a column that is otherwise full |
| AutoSum | Nothing but sums, and no name |
| Note | Below a gap; it lacks a cell that the rows above have, and has no figure where they do |

The finder proposed to refuse on any one sign. That refuses a customer called Total, and the ids 1, 2, 3, whose last is the sum of the others. So the second test lists tables that must pass.
It also showed that a quoted cell with a line break was taken for a gap, which refused a sound table.

**Tests.** `Sheets.TotalsAndNotesAreFoundInTheFormsThatSpreadsheetsGiveThem` and `Sheets.MembersThatOnlyResembleTotalsOrNotesAreKept`, both seen to fail first.

**The first fix made two things worse**, which a model that tested it found (`fix1-totals-and-notes-pass-again`, `fix1-sound-tables-refused`).
It looked only at the first row with "total" or "sum" anywhere in a cell, so a customer called Sumitomo hid the real total. And as row 3 beside the numbers 1, 2, 3, Sumitomo was itself refused.
Labels are now whole words, and the last row is always looked at. A row with members below it needs an exact label and nothing but sums. Several bare names below a gap are a group, and no note.

**Left.** This is a guess about intent, and cannot be complete. A full row with an unknown label looks like a member, and so does a note in a table of one column.
