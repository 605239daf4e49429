# `2.000` was read as 2 inside a list, a record or a cycle

Closes `guards-thousands-read-as-fraction`. Found by a model testing files and tables from outside.

**How it showed.** `params.limits = [2.000, 3.000]` gave a margin of 2 mm for 2 m. A table of one column, with `1.200` and `950`, gave 1.2.

**Causes.** Only a number at the top of a value kept its spelling, and JSON in a cell never did. And a file with no separator at all was taken for one with commas, in which a point must be decimal.

**Fix.** Such a number stays text at any depth, in TOML and in JSON, until `read_numbers` walks the value beside its schema. A whole number then refuses it, and a float takes it. The rule for commas needs two columns.

Refusing `2.000` in the parser was simpler, and would have refused `[1.000, 0.250]` for a list of floats. Messages from `publish` and MQTT are left alone: programs write those, and JSON has no thousands marks.

**Test.** `Sheets.AThousandsMarkIsRefusedAtAnyDepthAndInATableOfOneColumn`, seen to fail first.

**Cost.** A table of one column whose only fractions have three digits is now refused, with the way out: add a 0.
