# After a long stop, reports took memory for each second of the pause

A model testing the operator's tools from outside found it. Closes `admin-long-stop-exhausts-memory`.

With 4 s of work, `incidents` took 846 MiB after a pause of 30 days, and failed at 2 GiB after a year. `up` did the same in its closing report, and so never ended on the archive of format 1.
The tests of that archive had run `node`, which makes no report.

The index of outages had an entry for each second that one covers, and the time between two leaders is an outage. Leaving stops out would not have helped a federation that was killed and left for a month.
A span of over a minute now goes into one list that each look-up searches. There are few of those.

Test: `TimeIndex.TakesAPauseOfAnyLength`. Without the fix it ran out of memory under a cap of 2 GB.
