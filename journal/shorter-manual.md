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
