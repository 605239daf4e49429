# Keys, and one comparison of plans

## The problem

A member of a bank was its row's place. Deleting the second of seven carriers made `change` offer to drop the seventh's state, and gave five carriers
their neighbours'. A reversed table passed. The same fault sat one hop further on: the port's ledger keeps balances by slot, and slots were renumbered
with only a line in the listing.

## What a key has to hold still

Names alone were the first plan. Reading the port ended that: its sensors derive their machine from `index()`, and `{ step = 1 }` hands out identities too.

| Option for the index and the slots | Finding |
|---|---|
| The row's place | The state follows the key while `index()` becomes the neighbour's. Nothing can detect which code minds, so every deletion would have to be refused. |
| The rank of the key | Sorting is harmless, and deleting is as bad as before. |
| A hash of the key | Stable, but no longer a small number, so a running bank could not adopt keys. |
| Given at birth, and never given again | Chosen. Slots do the same, so `slot == index` stays true where it was, and so do a sink's ids. |

None of the first three was built. The price of the fourth is that a plan depends on the plan before it: loading takes the stored plan, a port keeps its vacant slots,
and `init --replace` needs the plan rather than the file. Source order still comes from the file alone, so after a sort it is no longer the order of the slots.
`WideReading` had relied on that, and now sorts when it must.

Ports with no keyed member are numbered afresh, as they were. Keeping their slots too would have silently broken the migrations that the manual had asked for.
So a state whose slots shift counts as lost, unless it is migrated or named.

No pattern takes a place in a keyed bank, or a certificate would follow the row. A range may have gaps, and a certificate's list is resolved item by item,
so that a vehicle that leaves takes nothing from the others. Keys are limited to what can stand in a pattern and in one level of an MQTT topic; escaping would have needed a rule in each.

## Rows without a key

A move and an edit cannot be told apart. The first design guessed, from a column that read like names, from whole rows and from the settings. [Four tables beat it](bug-rows-sorted-and-edited.md), so a row without a key must now stay as it was.
The plan has a hash of each row for that, which is outside its fingerprint.

## One comparison

`up` compared the file with the plan, and `change` compared two plans. The first missed `complete`, `copies`, `progress_every` and a maxwait that became `auto`,
and ran none of the planner's checks. Now a start plans the file again and uses the comparison of `change`.

Planning afresh would repeat METIS on every node, and would refuse an old folder whenever a release placed differently. So the file is planned onto the stored placement.
Only a pin or `together` can move a federate there, which makes a move a real difference. Leases, spacings, ranks and derived maxwaits are the planner's, and are left out by name.
Every other field is found by reflection. A forgotten one is therefore compared, and the worst that it can do is refuse a start, which the tests of the stored format notice.
Three fields were added to the plan while this was written, and two of them had to be left out.

The price is a slower start. For the port at scale 10, with 199,992 federates, reading and comparing took 0.36 s of CPU and 203 MiB before, and 2.6 s and 403 MiB after, in single runs on a busy machine.
No function has more than 6% of that. A node that is started with `--module` does none of it.

## Numbers and titles

`2.000` became 2 because 3.0 is allowed for 3, and the check for thousands ran only on files without commas. It also ran on every cell, so it refused text.
Now a cell is read as a number only where one is wanted, with both decimal signs. If the two readings differ, the rest of its column decides, and otherwise it is refused.

The header is the row that names most of the columns that the federation file asks for. Shape alone would take `zone,` above `0,a note` for a title.

A fleet table was rewritten in 62 ways, with and without a key, and a federation and a cluster file in 27 and 26. None was misread, and each refusal named its cause.
One message echoed a key's control characters to the terminal, and no longer does.

## A key that moves to another column

With `key = "bay"` changed to `key = "serial"`, and numbers that overlap, `change` gave each member another's state and listed only new params. A plan now has a hash of the key's column, and another column is refused unless the bank is named with `--same-rows`, as after a renaming. Plans from before format 4 lack the hash. There an unchanged row under another key shows the same; if every row was edited in that very change, nothing stored can tell.
