# Metrics, the page and traces

All figures are from a shared 32-core virtual machine at a load average of 50 to 150, with the port at scale 1 on 12 reserved cores and its logs in memory. They are single runs.

## Counting

A worker releases 75,000 brakes a second and may run at real-time priority, so it can share no lock with a scraper.

- Of prometheus-cpp only the serializer is used. Its registry is made for many writers, and here each counter has one.
- `status` asks a worker by posting to its event loop. Posting takes Asio's mutex, and a low-priority thread that is preempted there would hold up the worker. So scrapes and the page do not ask.
- Each worker keeps plain counters, and copies them out under `try_lock`, as it already did for traffic. A shard's state costs a pass over its federates, so that goes out once a second.
  The age of the copy then shows a stuck worker for free.

The engine counts timeouts too, for `why`, but those start again with each leader and include work that is thrown away. Metrics count records as they are let out, in the scan that feeds sinks.
The test demands that Prometheus's totals equal those of `incidents`.

A class is a declaration and not a type, since declarations that share a type would collapse into one box. A generated file with a declaration for each federate would then have a series for each,
hence the fall back to types past 100. The port has 188 series on a node, in 19 kB.

## Who is let in

| Option | Why not |
|---|---|
| The federation's client certificates | A browser needs them converted and imported, and a grant for one more role |
| A cookie | Browsers send it to every port of the host, so another local user's server would get it |
| Basic authentication | Browsers attach it to other sites' requests |
| Nothing on loopback | Other users of the host, and DNS rebinding |

So it is a bearer token, which Prometheus reads from a file, and which the page keeps in the tab's storage. A link carries it in the fragment, which is never sent.
Node certificates had no alternative name, and Go's TLS accepts none without. One name for all nodes keeps the scraper's settings to one job.

### A dead node's port

The page sent the token once a second to a port that any user of the host could take once the node had died. A test that took the port got a credential that opened the other nodes.

| Option | Why not |
|---|---|
| TLS always | A browser warns about the node's certificate, and a person who clicks through has checked nothing |
| Trade the token for a random pass, and forget it | Every restart of the node would ask for the token again |
| The node proves itself first, and the token stays in the tab's storage | A reload runs the impostor's code, which reads that storage |
| A pass for the node's name and a nonce | `up` moves a node whose port is taken, so the impostor could relay the real node's nonce |

So the token stays in memory, and the page shows an HMAC of the address that it was first told and the node's process. Links to other nodes carry such passes too.
A scraper can only show the token, so loopback now also speaks TLS. Nothing stops a person from typing the token into an impostor's form.

Debian starts Prometheus as a service on every address when it is installed. `./dev` unpacks the package instead.

## The whole federation from one node

`status` opens a connection to every node. A page that did so each second would cost 1,000 handshakes a second, so it keeps its connections, and asks ten nodes every 50 ms.

Grouping incidents needs the whole graph. Tallying on each node would put the whole plan on all of them, so nodes send pages of their incident logs, read from disk, and the serving node runs
the code of `incidents` on them. It tallies a changed shard afresh, because borrowed records arrive out of order, and then rests for twenty times as long as that took.

| Case | Measured |
|---|---|
| Calm, page open and four nodes scraped each second | 0.007 cores in all; an answer in 3 to 6 ms, of 2 kB |
| 300 late lidars for 8 s: 157,000 records | The page's thread used 0.025 cores; answers in 15 to 79 ms; an incident's first records in 205 ms; a 9 MB trace in 1.8 s |
| The port planned for 1,000 nodes, with one running | First answer in 180 ms, then 4 ms and 46 kB; 0.016 cores; the node grew from 20 to 93 MB |
| Chromium without a GPU, on made-up answers for 1,000 nodes and 300 incidents | 25 to 38 ms a refresh; 7 ms for the port |

A page has not been run against 1,000 live nodes.

## When the serving node fails

The page used to dim itself and change one label, and a frozen node took 10 s to notice, since only a failed request did that. Dimmed or not, "4 up" and "Safe to restart" were still there to be read.
Now a timer, apart from any request, takes the figures away when the newest reading was asked for over 4 s ago. The first version left the budgets up, because their id outranked the rule that hid them. The test reads the rendered text, and caught it.
The node dates each reading from its question, since an answer may lie in the socket while the host is frozen.

Fetching from another node in the background was not tried: nodes would have to answer other origins, and a certificate warning cannot be shown for a fetch. A link needs neither.

`why` ran on the thread that polls, and waits 3 s for a frozen node. It has its own now. The page asks one question at a time, so that quick clicks do not queue behind that node.

The browser tests trust a test authority through a database in their own home folder, and one shows that a node's own certificate is refused. With the home folder as the folder for downloads, the trace never arrived.

## What watching costs

Two pairs of 14 s runs took 4.09 and 3.43 cores plain, and 4.91 and 4.40 with `--watched`. The brakes' p99.9 went from 13.9 and 9.9 ms to 20 and 29 ms, with Chromium on the same cores.
Switching each watcher on and off within one run, and reading every thread's time, showed the subscriber:

| For 3 s | Sync threads | Workers | Page and web threads |
|---|---|---|---|
| Nothing, three times | 0.38-0.40 cores | 2.8-2.9 | 0 |
| Page and scrapes, twice | 0.40-0.42 | 2.8-2.9 | 0.007 |
| `tail` on 100 brakes, twice | 0.99-1.01 | 2.9-3.0 | 0 |

Subscribers see only what is committed, so a shard with one no longer gathers its syncs.

## What the screenshots changed

A class's loop to itself was drawn above its box, and read as an edge from the box above. Counts ran out of their boxes, and hid the budget. The timeline began before the federation did.
A p99.9 of "130 ms" stood beside a true maximum of 103 ms, since it was interpolated in a bucket; percentiles are now marked as rough.

## Traces

One input's waits overlap, 25 ms each at a period of 10 ms, and slices on a thread must nest. So each record is an asynchronous slice of its own.
Perfetto's trace processor is not in Debian 12, so the tests check nesting, order and counts themselves. No trace has been opened in Perfetto yet.
