# Halving the manual, and runbooks

By 541f04e3 `docs/` had 68,400 words, of which 53,900 were in the users' pages. Each fix had added its edge case to the page of its feature. So the section on `restart` spent more words on which earlier troubles it excuses than on how to run it, and no page took an operator through a job.

| Option | Outcome |
|---|---|
| Shorten the sentences | Not tried. The pages were already dense, and the trouble was the number of facts. |
| Delete the rare cases | Rejected, since most are limits or rules that still hold, and are written nowhere else. |
| Split by reader | Chosen. A users' page keeps what changes what a user types or decides. Mechanisms and rare cases went to `docs/internals/`, mostly word for word, and tables that repeated `--help` were deleted. |

The users' pages now have 25,000 words. The whole folder shrank far less, to about 62,000, since the internals took in 18,000 and the runbooks added 3,000. The changelog went from 7,550 words to 3,400, most of which are upgrade steps.

To find what the cut had lost, every code span and every quantity of the old pages was looked for in the new ones. That brought back about 700 words to the users' pages, such as the page's limits and the causes of `why`. It cannot find a lost fact that has neither a name nor a number.

All runbooks share one practice federation. It is in Python, so that it needs no compiler, and it runs with `up --data .`, so that its folder looks like an operator's and each command is the one for a real cluster.
The tests follow each page as written, in 1 to 13 s. They cannot run the steps that need `systemctl` or `apt`, and do not check the tables of what may go wrong.

Trying some of those rows found a wrong guess. A module with another `State` and the same `state_version` is not refused, but tried and taken back, also with `--stop`.
An upgrade from 0.2.0, going back to it from copied folders, and replacing a disk were each run once, on three nodes of one host, and worked as the pages say.

## The second cut

At 410dc3ca6 the users' pages were back at 46,100 words by `wc -w`, which also counts code and a table's bars. The first cut had moved sentences and left the habit: each fix still added its case to its feature's page. An earlier review had found that apply.md left in doubt which code would bill a customer.

This time each page was written again from nothing, starting with its rule and an example. A fact came back only if it changes what a user types or decides.

| Where the rest went | Examples |
|---|---|
| Deleted, since the program says it | Tables of options, of refusals with their cures, of metrics, and of errors in the runbooks. |
| Deleted, since a header or docstring says it | Lists of calls and options of the clients. |
| Said once | The runbooks and their reference pages, three runbooks for a vehicle, and three pages on history. |
| Condensed in the internals, about 3,100 words | The watchdog's retries, a spool's translations, and the stages that cannot keep their code. |

The pages on formats, development and trials on many machines moved there whole, since no user reads them.

My wrong guess was that 25,000 words would be tight. The first draft had 22,800, and had cut too deep: it lacked Python's types, the limits on microsteps, and two promises, about a second reboot among five copies and about a seat's booked messages.
A search for every code span and quantity of the old pages found lost names, but neither promise. Only reading the old and new pages side by side found those.

Tables of keys with one sentence each read as telegrams. As lists, in which the key is the sentence's subject, they are both plainer and shorter.
