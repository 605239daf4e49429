# The journal

Each file records one decision: the problem, the options with their numbers, what failed and the wrong guesses. Its figures are those of its own commits and machines.
[Performance](../docs/performance.md) has the product's, each with its commit.

| Order and time | The question |
|---|---|
| [Prior art](prior-art.md) | What comes from Chandy-Misra, PTIDES and maxwait, and what differs? |
| [Ordering](ordering.md) | How does one thread run 20,000 federates that share no current tag? |
| [Frontiers](frontiers.md) | How does silence travel without a null message on each edge, or round a loop? |
| [Budgets](budgets.md) | How do maxwaits follow from a deadline, without stacking? |
| [Holds](holds.md) | How does a timeout fire on time in the middle of a sweep? When is an overrun recorded, and excused? |
| [Endless microsteps](microsteps.md) | How do readers go on, and who is the culprit? |
| [Skew](skew.md) | How are clocks' offsets measured, and used? |
| [Placement](placement.md) | Which federates go on which node? |
| [Fewer leaders](fewer-leaders.md) | How many nodes should lead a shard? |
| [Packages built with a profile](profile.md) | What does profile-guided optimisation gain, and which builds should pay for it? |
| [Short paths](short-paths.md) | How few commits can a budget's path have? |

| Saving and recovering | The question |
|---|---|
| [The log](log.md) | How is it written, and how is a torn tail told from damage? |
| [The commit thread](commit-thread.md), [small records](small-records.md), [three copies](three-copies.md) | What may a commit wait for, and where do its bytes go? |
| [Retention that fits](catching-up-in-quota.md) | How much history is kept by default, and what bounds catching up? |
| [Scrubbing](scrubbing.md) | How is decay found where nobody reads, and mended without emptying a copy? |
| [Commit and release](commit-and-release.md) | What may leave a shard, and when? How does it recover and stop? |
| [Leases](leases.md) | What may leave before it is on disk? |
| [One job each](one-job-each.md) | How are a leader and a copy cut into parts, and what is left of the leases? |
| [Replication](replication.md) | How do copies agree when a disk may be old or empty? |
| [Witnessed logs](witnessed-logs.md) | How is a backup that has run elsewhere told from the original? |
| [Vacant places](vacancy.md) | How can a second node restart while one is dead, if any disk may be old? |
| [The boot mark](boot-mark.md) | How does a copy that has crashed show that its disk is current? |
| [Members in the log](members-in-the-log.md) | What must joint consensus do about old and empty disks? |
| [Five copies](five-copies.md) | What does a shard of five take, and what does it cost? |
| [Moving five copies](moving-five.md) | How do five copies move with no members in the log? |
| [Moving copies](moving.md) | Where does a lost node's copy go, and how is it found there? |
| [The list of nodes](node-list.md) | How is a node added or retired without a new plan? |
| [Failover](failover.md) | How does a follower get ready within 100 ms? |
| [The heir](heir.md) | How is a late leader replaced within the slack, with no storm of false alarms? |
| [The last misses](last-misses.md) | Why did a takeover or a planned change still cost a few decisions? |
| [Allowances](allowances.md) | Who pays when a reader stays away, and how do subscribers come and go with no stop? |
| [Backlog](backlog.md), [the quota](quota.md) | Where do messages wait, and what bounds them? |
| [Overtaking](overtaking.md), [catching up](catching-up.md), [overload](overload.md) | How does live work go on behind an outage, or under too much load? |
| [Coming back](coming-back.md) | How does a pinned node make up for ten seconds within one? |
| [Shedding](shedding.md) | Why did an overloaded host depose its leaders, and which ticks may be left out? |
| [Full hosts](full-hosts.md) | How do normal threads get time on a host that real-time threads fill? |
| [The full size](full-size.md) | Why did 3,000 vehicles collapse on a host that could carry them? |
| [Starved hosts](starved-hosts.md) | Why did a slow host never recover, and how long should an election wait? |
| [Quarantine](quarantine.md) | What happens when users' code crashes or hangs? |
| [The fail-safe process](fail-safe-process.md) | Who stops the devices of a node that was killed? |
| [Arithmetic](arithmetic.md) | How do hosts with other processors compute the same bytes? |
| [Stops](stops.md) | What ends a stop that nobody finishes, and where does a requested one fall? |
| [Logged totals](logged-totals.md) | How do the metrics count each release once, across failovers? |
| [Agreed stops](agreed-stops.md) | Who must agree before a pause is left out, and what if one cannot? |
| [A node's time](node-time.md) | How does work go on when a clock steps, or was ahead? |
| [Signing off](signing-off.md) | How does billing go on while a vehicle is switched off, and still never see half a picture? |
| [Seeing a fleet](fleet-view.md) | Why was a terminal with every vehicle off healthy, and who was late? |
| [The spool](spool.md) | How is a move billed once, through a reboot, a new seat and a restore? |
| [The client for C](c-interface.md) | Who encodes a C program's messages, and what does that cost? |
| [Seats and pools](seats.md) | How can vehicles come, go and cross zones with no change of wiring? |
| [The field port, and roaming](field-port.md) | How does a vehicle cross a border, and how are its decisions counted? |
| [Anchors](anchors.md) | How old is a command, if clocks were wrong or have been set since it was made? |
| [New code](new-code.md) | Which code makes a step again, and when does a federate move to new code? |
| [One table of names](table-of-names.md) | How do all versions, nodes and clients give a number the same name? |
| [A frozen protocol](frozen-protocol.md) | How does a vehicle of this release go on working with every later one? |
| [Messages that grow](messages-that-grow.md) | How does a type gain a field while vehicles of both versions run? |
| [Logged Python state](logged-python-state.md) | How does a recovery do without the Python code that made the steps? |
| [Python in child processes](python-children.md) | How do two versions of a Python module share nothing, and read only their own files? |
| [Live settings](live-settings.md) | How do params and maxwaits change with no stop, and a tariff at one tag? |
| [Spare members](spare-members.md) | How does a bank gain a member with no stop? |
| [A change by the nodes themselves](apply-stop.md) | Who decides a change that takes a stop, and how do clients cross it? |
| [A stop without a node](stop-without-a-node.md) | How do the others make a change, and start, when a node is lost in the middle of it? |
| [New code through `apply`](applied-code.md) | How does a module reach running nodes, and go back if it does harm? |
| [Nodes without files](nodes-without-files.md) | Where does a node get its code, if no start brings any? |
| [Schedules](schedules.md) | Which module and params make a step, whoever leads and however late it runs? |
| [Trials and mending](trials-and-mending.md) | How is code tried so that nothing need be undone, and who chooses the fix for a backlog? |
| [Change](change.md) | How is saved data carried over to another plan? |
| [Backups](backup.md) | How is a running federation cut, when its frontiers are not logged? |
| [Keys](keys.md) | Who is a table's row after the table was edited, and how does a start know that the files changed? |
| [The stored format](stored-format.md) | What keeps old folders readable? |
| [Upgrades without a stop](upgrades.md) | What must this release do so that the next can join it, and leave again? |
| [Old formats](old-formats.md) | How do logs from before schedules go on, with no old rule left in the engine? |

| The network | The question |
|---|---|
| [Transport](transport.md) | What holds a 40 ms budget under packet loss? |
| [Ticks](ticks.md) | How does a vehicle's tick take two datagrams in any weather? |
| [A seat's core](seat-core.md) | What does a vehicle do in each tick, and why does that still cost twice what a model takes? |
| [A vehicle's tick, packed](dense-vehicles.md) | How much of a vehicle's cost is cold memory, and should a surge's readings share datagrams? |
| [The price of a vehicle's turn](price-of-a-turn.md) | What do a thread's turn and a spool's wake-up cost, and how many vehicles should share a thread? |
| [A fleet that returns](returning-fleet.md) | Which handshakes does a vehicle need after an outage, and which can wait? |
| [The cipher](cipher.md) | Which library seals a small packet soonest? |
| [The timekeeper](timekeeper.md) | How do thousands of watchdogs share their threads? |
| [Live lanes](live-lanes.md) | Why did a slower path put a live log 400 ms behind? |
| [The edge](edge.md) | How do thousands of clients on bad radios keep their deadlines, and cost a shard little? |
| [A vehicle's cost](vehicle-cost.md) | How few packets and how little processor time can a vehicle take, and how does a fleet connect at once? |
| [A vehicle's turn](vehicle-turns.md) | Why is a vehicle's tick so dear, why does lateness add packets, and what does a takeover cost a vehicle? |
| [The node's side of a tick](dense-edge.md) | What do the edge and a worker spend on a vehicle, and what keeps a fleet from coming back? |
| [Room for more vehicles](field-capacity.md) | What does a wake-up cost, which thread fills first, and what does a surge do to other zones? |
| [Spurious fail-safe stops](spurious-stops.md) | Why did vehicles stop in calm runs, and how soon is a fleet served after an outage? |
| [Security](security.md) | Who may call, and what does TLS or a flood cost? |
| [Threads](threads.md) | Which threads are there, and how do they sleep? |

| Speed | The question |
|---|---|
| [The baseline](baseline.md), [benchmarks](benchmarks.md) | What is measured, against what, and how? |
| [Large ticks](large-ticks.md) | What limits the load beside Cyclone DDS? |
| [The yardstick](yardstick.md) | How is traffic that nobody tuned for made, and when is a decision informed in it? |
| [Three copies on one disk](one-disk.md) | How few bytes and syncs will do? |
| [Leases with one copy](one-copy.md) | Why did one copy carry less than three? |
| [Lateness](lateness.md) | Why does a shard that falls behind stay behind, and what does catching up cost? |
| [Punctual work first](punctual-first.md) | How are timeouts kept cheap, and a surge or a guest kept from sinking the rest? |
| [Stalls](stalls.md) | Why did a short stall leave the port late for seconds? |
| [A grid for entries](grid.md) | Can one rule say when to seal, and how many entries may lateness make? |
| [One cycle](cycle.md), and [sealing](sealing.md) before it | How long do ticks and a batch gather? |
| [The cost of a commit](cost-of-a-commit.md) | Where do the nodes' cores go, and how much slack may be spent on fewer commits? |
| [Waiting for memory](waiting-for-memory.md) | Why did the same work take more CPU on a busy host? |
| [Wake-ups](wake-ups.md) | Why do four nodes take so much more than one? |
| [Fan-in and loops](fan-in-and-loops.md) | What was quadratic? |
| [Gateways](gateways.md) | How do half a million readings a second come in through clients? |
| [Scale](scale.md), [small machines](small-machines.md) | What runs out on hundreds of one-core machines? |
| [Separate machines](separate-machines.md) | Is a large cluster of one-core machines healthy, and what grows with it? |
| [Hubs](hubs.md) | How do sockets, coordinators and summaries stay few or small in a large cluster? |

| For users | The question |
|---|---|
| [The SDK](sdk.md), [Python](python.md) | How is a federate called, and its state saved? |
| [The federation file](federation-file.md) | How do 20,000 federates fit on two pages? |
| [Simulating](simulate.md) | How is a day rehearsed in minutes, with the same bytes as on a cluster? |
| [Clients](clients.md), [MQTT](mqtt.md), [SQLite](exactly-once-outside.md) | How does data get in and out exactly once? |
| [VDA 5050](vda5050.md) | What did the fleets' protocol need of the bridge? |
| [The bridge's ids and queues](mqtt-identity-and-queues.md) | Who can tell a repeat, and why did a dead shard hold up the others? |
| [Sessions' homes](session-homes.md) | Which log orders a session's holders? |
| [Operations](operations.md), [monitoring](monitoring.md) | How does an operator find the cause, and restart a node? |
| [Health](health.md) | What work is owed, and when is a federation not doing it? |
| [Incidents](incidents.md), [keeping them](incident-log.md) | How does one fault show as one incident, a week later? |
| [Installing](install.md) | What is packaged, and when is a node ready? |

| Checking | The question |
|---|---|
| [The black box](black-box.md) | How is one vehicle's decision shown an hour later, with no work on the brake's path? |
| [Verification](verification.md), [long runs](long-runs.md) | How is every message of a run checked? |
| [The sequential reference](sequential-reference.md) | Is the ordering core right? |
| [The simulator](simulator.md) | Do the parts keep the promises together, under faults? |
| [The simulator's allowances](simulator-allowances.md) | Does it excuse only what the manual does? |
| [The outside check](outside-check.md) | Do clients see the same, with real power losses? |
| [The outside check of releases](outside-check-of-releases.md) | Can a release, a mend or an upgrade give a wrong bill? |
| [The outside check of ticks](outside-check-of-ticks.md) | Does a roamer keep its promises on a bad radio, while nodes fail? |
| [The outside check of the promises](outside-check-of-promises.md) | What does 0.5.0 promise, and which of that has been seen to hold from outside? |
| [The manuals](manuals.md) | Does the code use the kernel and its libraries as they are documented? |
| [A shorter manual](shorter-manual.md) | What belongs on a user's page, why did it grow back, and how are the runbooks tested? |
| [Rare failures](rare-failures.md) | What fails once in twenty runs of the tests? |
| [Layers and CI](layers-and-ci.md) | Why did CI take an hour, and what did each change gain? |
| [Cold memory](cold-memory.md) | Why does a worker's tick cost ten times its roofline, and what did each remedy gain? |
| [Late workers](late-workers.md) | What does a worker cost on a host that is nearly full, and why do longer cycles not help there? |
| [Where the time goes](where-the-time-goes.md) | At full size, what do a decision's stages and the host's cores do, beside the limit? |
| [Field cases](field-cases.md) | Do other systems' reported faults occur here? |
| [What the fixes cost](cost-of-the-fixes.md) | How much is the end of leases, and how much the rest? |
| [Known issues](known-issues.md) | How does an open bug keep showing, and which were not tried? |
| [Loosened tests](loosened-tests.md) | Which tests had been loosened, and which are as strict again? |
| [A client that is cut from its leader](client-cut-from-leader.md) | How is it served by way of a follower? |
| [The port](port.md) | How is its ledger checked? |

## Bugs

- [A client whose clock was days behind could not connect](bug-slow-clock-shuts-client-out.md)
- [A name's first address hid the others while it was silent](bug-first-address-hides-the-rest.md)
- [After a dead spot and a new address, a client heard nothing for half a minute](bug-roam-leaves-client-deaf.md)
- [A client took one node's clock for the federation's](bug-a-client-took-one-nodes-clock.md)
- [A restarted node built on a write whose sync had failed](bug-a-failed-sync-was-built-on.md)
- [A log was trusted for its path](bug-a-log-was-trusted-for-its-path.md)
- [A node that started alone with its clock ahead took every node along](bug-a-lone-clock-led-all.md)
- [A node died of what was round it](bug-a-node-died-of-its-surroundings.md)
- [`apply` and `restart` passed over what the operator had prepared](bug-apply-and-restart-said-too-little.md)
- [One absent reader or waiting ledger stopped every brake of a shard](bug-backlog-stops-brakes.md)
- [A backup held code that was then withdrawn](bug-backup-cut-in-trial.md)
- [A certificate for browsers ended scraping](bug-browser-certificate-ends-scraping.md)
- [A loop whose messages were always in flight stood still](bug-busy-loop-never-solved.md)
- [`change` refused restored folders that had never run](bug-change-refuses-restored-folders.md)
- [A damaged last write passed for a torn one](bug-damaged-last-write-passes-for-torn.md)
- [A quarantine became an outage while the files were being edited](bug-edited-files-keep-nodes-down.md)
- [A replaced host that came back still counted](bug-a-replaced-host-still-counted.md)
- [A rollback stopped at the refusal that it was to cure](bug-a-rollback-stopped-at-the-refusal.md)
- [An only copy took a damaged last write for a torn one](bug-an-only-copy-took-damage-for-a-torn-write.md)
- [One failed load barred code from a node until it restarted](bug-failed-load-bars-code.md)
- [Failovers at the disk's limit fill every disk](bug-failovers-fill-disk-for-good.md)
- [Clearing one fault cleared those that Python could not name](bug-flag-complement-drops-bits.md)
- [A Python client gave up its last stop after a second](bug-full-line-loses-last-stop.md)
- [An interrupted `apply --stop` made the next one fail](bug-interrupted-apply-blocks-the-next.md)
- [Numeric keys moved a client to its neighbour](bug-keys-move-client-to-neighbour.md)
- [A client with old tags holds `apply --stop` for its whole timeout](bug-lagging-client-prolongs-stop.md)
- [A federate that waited with much kept its neighbour's backlog from draining](bug-large-waiter-keeps-shard-full.md)
- [One denied topic cost a whole bank its commands](bug-mqtt-denied-topic.md)
- [A restore hid the broker queues that were made since the backup](bug-mqtt-restore-strands-queues.md)
- [A holder's name could steer the operator's terminal](bug-names-steer-the-terminal.md)
- [A disk with under 64 MiB free kept no incident records, and nothing said so](bug-nearly-full-disk-keeps-no-incidents.md)
- [A seat's next holder got the last holder's order](bug-next-holder-gets-last-answer.md)
- [`history` left out an unrecorded federate's earlier steps with no remark](bug-no-lack-before-apply-stop.md)
- [A power loss and damage brought back an old ballot](bug-old-ballot-came-back.md)
- [Legal use outgrew a log entry, and nodes aborted at every start](bug-batch-outgrows-entry.md)
- [The bridge aborted when its log's disk was full](bug-bridge-aborts-when-log-fails.md)
- [Leaders were deposed for their own work, again and again](bug-busy-leaders-deposed.md)
- [A change let a `complete` federate miss charges, or act on half a tag](bug-change-brings-complete-old-tags.md)
- [A change applied a new tariff to moves from before the stop](bug-change-reprices-backlog.md)
- [A change dropped owed ticks and sessions, and listed no loss](bug-change-drops-ticks-and-sessions.md)
- [After a clean stop, `change` delivered tardy messages a second time](bug-change-repeated-tardy-messages.md)
- [Three slips left a change with no way out, or spoiled a folder](bug-change-wedges-folders.md)
- [Clients with few rights, or none, could lock the operators out](bug-clients-lock-operators-out.md)
- [A client on a slow or far line never got through](bug-clients-on-bad-lines.md)
- [A node went on committing after a module had crashed](bug-commits-after-a-crash.md)
- [Damaged copies emptied themselves at a start](bug-damaged-copies-emptied-themselves.md)
- [One dead member stalled a loop that could time it out](bug-dead-member-stalled-its-loop.md)
- [The documents contradicted each other](bug-documents-contradicted.md)
- [A failover forgot that a sender had ended its stream](bug-end-of-stream-forgotten.md)
- [A sound fail-safe was blamed for its turns with the GIL](bug-fail-safe-blamed-for-its-turns.md)
- [A failover counted up to a second of work twice](bug-failover-counts-twice.md)
- [A failover parted a `together` group](bug-failover-parted-a-group.md)
- [`status`, `drain` and `restart` gave a go-ahead that lost data or stopped a shard](bug-false-go-aheads.md)
- [A forked child's own client could hang](bug-forked-child-deadlocks.md)
- [Full shards deadlocked, refused the client that they waited for, or ignored the quota](bug-full-shards-jam.md)
- [Two full shards kept each other full through links that carried nothing](bug-full-shards-hold-silent-links.md)
- [`status --copies` gave a go-ahead after a running node's folder was deleted](bug-go-ahead-for-a-deleted-folder.md)
- [The grace after a pause was renewed without end, and was too long](bug-grace-without-end.md)
- [A guard waited for a neighbour's whole backlog](bug-guard-waits-for-backlog.md)
- [`status` was healthy while a drive got no command](bug-healthy-while-a-drive-got-nothing.md)
- [`status` was healthy with a dead sensor, with 40% on time, and with a broken device](bug-healthy-while-work-was-owed.md)
- [A leader that lacked the code could not hand over to the copy that had it](bug-heir-with-a-longer-log.md)
- [Hooks that compiled, and were never called](bug-hooks-never-called.md)
- [`incidents` blamed the network for slow disks, and listed one kill twice](bug-incidents-named-the-wrong-cause.md)
- [Keyed banks were paired by place, so a guard heard another vehicle's lidar](bug-keys-paired-by-place.md)
- [A node that had only started late was blamed for two others' deaths](bug-late-starter-blamed.md)
- [A rolling restart raised the alert for a leaderless shard](bug-leaderless-alert-with-a-leader.md)
- [A module's library was not part of its code if its name began with `libtagwarden`](bug-library-named-tagwarden-not-kept.md)
- [Links that stood or fell on a bad line](bug-links-on-bad-lines.md)
- [After a long stop, reports took memory for each second of the pause](bug-long-stop-exhausts-memory.md)
- [A release ran the code that had crashed as it started, and not its fix](bug-mended-code-never-released.md)
- [`merge` compared no links and no copies after a change or a trim](bug-merge-compared-nothing-after-a-change.md)
- [`merge` called messages lost after a busy stop, and passed a deleted copy](bug-merge-misjudged-stops-and-copies.md)
- [`replay` and `incidents` misread earlier generations](bug-earlier-generations-misread.md)
- [What Mosquitto had sent to a frozen bridge died with it](bug-mqtt-broker-dies-with-frozen-bridge.md)
- [A killed Mosquitto lost all that was in flight](bug-mqtt-broker-loses-in-flight.md)
- [The bridge dropped good messages, missed a gap, and stamped expired readings](bug-mqtt-drops-and-gaps.md)
- [A round of expired readings could be stamped as new](bug-mqtt-expired-on-its-way.md)
- [The bridge lost messages at QoS 0 when it connected again](bug-mqtt-hangup-loses-qos0.md)
- [A paused broker passed on every command of its pause](bug-mqtt-held-command.md)
- [The bridge lost, doubled or reordered what it held from a broken connection](bug-mqtt-held-messages-lost.md)
- [A long backlog of equal readings lost some, doubled some, or changed its order](bug-mqtt-identifiers-wrap.md)
- [The bridge read JSON only up to a zero byte](bug-mqtt-json-zero-byte.md)
- [Two routes of one durable subscriber lost events](bug-mqtt-shared-durable.md)
- [A bridge that started while one shard was down sent no command](bug-mqtt-start-waits-for-every-shard.md)
- [An old and a new bridge sent the same commands](bug-mqtt-overlapping-bridges.md)
- [With overlapping routes the bridge doubled messages, dropped them, or stood still](bug-mqtt-overlapping-routes.md)
- [Resends under new identifiers are saved twice](bug-mqtt-renumbered-resends.md)
- [The bridge and a full shard waited for each other](bug-mqtt-deadlock-at-quota.md)
- [The bridge dropped commands that were tagged ahead](bug-mqtt-booked-command.md)
- [A dry run beside running nodes read outside a vector](bug-dry-run-read-past-runs.md)
- [A bridge that another had overtaken exited](bug-overtaken-bridge-exits.md)
- [The bridge saved messages twice](bug-mqtt-saved-twice.md)
- [Newer tagged messages overtook RabbitMQ's resends](bug-mqtt-takeover-drops-tagged-messages.md)
- [A chain of 1 ns delays never ended](bug-nanosecond-chain.md)
- [New code that crashed as it started a federate had that quarantined](bug-new-code-crashes-as-it-starts.md)
- [A library's thread or a closed terminal ended a node with no fail-safe](bug-node-ends-without-fail-safes.md)
- [A handled fault ended the node, and a blocked one skipped its fail-safes](bug-handled-and-blocked-faults.md)
- [The page's tests failed on a slow host](bug-page-tests-on-a-slow-host.md)
- [A refusal at the stop ended every node](bug-refused-stop-ends-every-node.md)
- [A release billed a whole backlog with much later code](bug-release-reprices-backlog.md)
- [A release takes later code for a fix](bug-release-takes-later-code-for-a-fix.md)
- [A renamed port stranded a spool's moves](bug-renamed-port-strands-spool.md)
- [After the keys were renewed, a new disk could not get applied code](bug-renewed-keys-strand-new-disk.md)
- [`replay` blamed a sound federate whose backlog spanned two stops](bug-replay-misses-earlier-gaps.md)
- [A rerun of `publish --session --pool` signs a parked vehicle on](bug-rerun-unparks-vehicle.md)
- [`restart` took an earlier wait for new trouble](bug-restart-blames-silent-vehicle.md)
- [A message for a seat's port ended the bridge](bug-seat-route-ends-the-bridge.md)
- [A short lack of descriptors ended the incident log until a restart](bug-shortage-ends-incident-log.md)
- [A host's shortage of memory quarantined a sound federate](bug-shortage-quarantines-sound-federate.md)
- [A signal's handler held up the fail-safe that it waited for](bug-signal-holds-up-fail-safe.md)
- [One hang counted as two offences, and cost a sink its fail-safe](bug-one-hang-costs-the-fail-safe.md)
- [A node that was restarting lost SIGTERM](bug-restart-loses-sigterm.md)
- [A client of 0.1.0 loaded the new library, and booked charges twice](bug-old-client-takes-new-library.md)
- [A session from an earlier release was closed in part](bug-old-session-closed-in-part.md)
- [Old steps were made again by new code, and 1,000 was billed as 2,000](bug-old-steps-made-by-new-code.md)
- [An older publisher took a session back, if the two were made within 250 ms](bug-older-publisher-within-the-margin.md)
- [One broken path stopped the work between two shards](bug-one-broken-path-stops-work.md)
- [One device's failure killed its node, or restarted it for ever](bug-one-device-takes-its-node-down.md)
- [One device's fail-safe, a blocked driver or a throw left a device running](bug-one-fail-safe-holds-all.md)
- [A federate with no timer was held for 2 s, and no overrun was recorded](bug-overrun-hid-in-the-socket.md)
- [`publish` exited with 2, though every line was saved](bug-own-stall-called-an-outage.md)
- [Python code that was accepted, and never ran](bug-python-code-never-run.md)
- [A reaction that slept passed for a paused host](bug-sleep-passed-for-a-pause.md)
- [`up --verify` called a sound history a violation](bug-overtaken-called-a-violation.md)
- [After any change, a spool with a narrow certificate sent nothing](bug-spool-barred-from-its-keeper.md)
- [A start with new code priced moves from before it](bug-start-reprices-backlog.md)
- [The page's figures misled](bug-page-figures-misled.md)
- [A subscriber's place moved past messages that its program never had](bug-place-past-unread-messages.md)
- [A restart or a replay changed a Python federate's answers](bug-python-answers-change-on-restart.md)
- [A recovery revived a maxwait that a Python federate had taken back](bug-python-maxwait-revived.md)
- [A Python publisher could not tell that it may go on with a replay](bug-python-lacks-replay-incomplete.md)
- [A Python dict dropped the earlier of two equal keys](bug-python-repeated-key-dropped.md)
- [Python ran other code than the log names](bug-python-runs-other-code.md)
- [Only the first module got the rounding that a shared file set](bug-python-second-module-loses-rounding.md)
- [A Python state came back changed, or not at all](bug-python-shared-frozen.md)
- [Open: a watched Python sink is opened on one thread, and used on another](bug-python-sink-opened-on-other-thread.md)
- [Python values and classes that were misread](bug-python-values-misread.md)
- [Closing a Python watchdog during a command hung, and stopped nothing](bug-python-watchdog-close-hangs.md)
- [A durable subscriber of a quiet output stopped its shard, with no fault](bug-quiet-durable-subscriber.md)
- [`incidents` did not say that the quota had taken records](bug-records-went-early-unannounced.md)
- [`release` answered before the federate had run, and freed one of a pattern](bug-release-answered-before-it-knew.md)
- [A federate that had been released was quarantined again at the next failover](bug-released-federate-barred-again.md)
- [`certify --renew` gave an expired guest a key for a year, and the fix was undone](bug-renewal-revived-a-guest.md)
- [`replay` passed code whose tardy handler differed](bug-replay-skipped-tardy-handlers.md)
- [One dead replier voided all replies, and `set_maxwait` timed out its own tag](bug-replies-and-maxwait.md)
- [One timeout made a reply input tardy for good](bug-reply-input-tardy-for-good.md)
- [Room was miscounted, so disks filled or a log stayed at its quota](bug-room-miscounted.md)
- [A table of numbers, sorted and edited at once, swapped its members' states](bug-rows-sorted-and-edited.md)
- [Two C++ types with one short name were wired together](bug-same-name-types-wired.md)
- [Two ends read one message differently](bug-ends-disagree-on-meanings.md)
- [New code read the planned Params as something else](bug-params-misread.md)
- [A session was closed or taken over on some shards only](bug-session-on-some-shards-only.md)
- [One client's sessions aborted the node, or shut all others out](bug-sessions-fill-the-shard.md)
- [Each shard guessed whether a stop took place, and when it ended](bug-shards-guess-at-stops.md)
- [`status --copies` gave a go-ahead beside a failed incident log](bug-failed-incident-log-unreported.md)
- [One old fault made `restart` blind to new harm](bug-restart-excuses-new-harm.md)
- [`restart` passed a fail-safe that it had seen fail](bug-restart-passes-failed-fail-safe.md)
- [`restart` passed a sink that failed, or that had missed a host](bug-restart-overlooks-sinks.md)
- [A sink misread an enumerator that came after the plan](bug-sink-misreads-grown-enum.md)
- [An edited enumerator passed for an inherited one](bug-edit-passes-for-inherited-enum.md)
- [What a tester found in the fixes for enumerators](bug-enum-fixes-went-too-far.md)
- [Sinks got messages again though nothing had crashed](bug-sinks-repeat-without-a-crash.md)
- [A skipped tick kept a stop from completing](bug-skipped-tick-hung-a-stop.md)
- [Restarting the nodes in turn erased the replay window](bug-skipping-erased-the-replay-window.md)
- [A slot passed to another sender, with its balance](bug-slot-changes-owner.md)
- [A driver that failed slowly was never a trouble](bug-slow-driver-failures.md)
- [One name that timed out cut clients off from every node](bug-slow-name-blocks-all-nodes.md)
- [Each member of a bank cost a restart if they crashed one after another](bug-staggered-crashes.md)
- [A stale or repeated command passed for fresh](bug-stale-command-passes-for-fresh.md)
- [A copy that had been behind ran a quarantined federate's broken code again](bug-stale-copy-replays-quarantined-code.md)
- [`up` passed on a suspension that was no longer true, or never had been](bug-stale-suspension.md)
- [A leader whose disk had stalled counted as a current copy](bug-stalled-leader-counts-as-current.md)
- [A stand-in made steps under another name, and outlasted its start](bug-stand-in-misnamed-steps.md)
- [A state that was saved could not be loaded](bug-state-cannot-load.md)
- [`stop_all` with no patience could stop nothing](bug-stop-all-lost.md)
- [`tail` and `stop` exited with 0 too soon](bug-stop-passes-for-finished.md)
- [A node exited with 1 after a stop, so systemd started the federation again](bug-stop-undone-by-service-manager.md)
- [Two stops that waited beside a cycle](bug-stop-waits-for-a-crawl.md)
- [A Python `on_lapse` that blocked let commands release the brake](bug-stuck-on-lapse-leaves-brake-off.md)
- [Nodes that saw a large stop through crashed](bug-crashes-in-a-large-stop.md)
- [`tail` missed a stop while the node that it asked was frozen](bug-tail-misses-stop-at-frozen-node.md)
- [An outage's tardy messages quarantined a correct federate, or aborted its nodes](bug-tardy-backlog.md)
- [A thawed node's page showed its old reading](bug-thawed-page-shows-old-reading.md)
- [The port's driver called statements lost that its subscriber had yet to read](bug-the-port-called-late-statements-lost.md)
- [The run report counted work as missing that was never owed](bug-the-report-owed-what-nobody-did.md)
- [`2.000` was read as 2 inside a list, a record or a cycle](bug-thousands-read-as-fraction.md)
- [Timers that were out of reach of a stop tick through its pause](bug-timers-out-of-reach-of-a-stop.md)
- [A freeze during a wait for the decider was recorded as a recovery](bug-renewed-hold-taken-for-its-end.md)
- [Rows of totals and notes became federates](bug-totals-become-federates.md)
- [A backup that had been tried out outvoted two sound disks](bug-tried-backup-outvotes-two-disks.md)
- [New code read saved bytes as something else](bug-units-and-enums-change-unseen.md)
- [Messages that were never sent counted as saved, and a wrong replay passed](bug-unsent-counts-as-saved.md)
- [`verify --stopped` passed folders whose shards end at different stops](bug-verify-passes-unequal-stops.md)
- [`verify` took whatever it could read for all that was committed](bug-verify-took-its-folders-for-the-whole.md)
- [A live `verify` took entries for committed that a later leader replaced](bug-verify-trusts-an-old-majority.md)
- [A `stop --at` that was waiting put off other stops, and turned `skip` off](bug-waiting-stop-gets-in-the-way.md)
- [`why` advised forcing a sound vehicle off](bug-why-blames-sound-vehicle.md)
- [`why` missed two standstills that `status` knew](bug-why-misses-two-standstills.md)
- [`why` said "running" for work that never left](bug-why-said-running.md)
- [Two scans that grew with what merely waited](bug-work-grew-with-what-waited.md)
- [Work left a shard before any disk had it](bug-work-left-before-its-commit.md)
- [A write after `end_stream()` quarantined its federate](bug-write-after-end-quarantined.md)
- [A host's wrong clock was acted on before its peers had judged it](bug-wrong-clock-at-start.md)
- [A sink took old commands for fresh while a clock was a few seconds off](bug-old-command-fresh-by-wrong-clock.md)
- [A leader that had been paused followed any step of its clock](bug-paused-leader-follows-its-clock.md)
- [A time that went on from the logs left an outage out of every age](bug-time-from-logs-omits-outage.md)
- [A paced backlog and the check on holds](a-paced-backlog-and-the-hold-check.md)
- [A wait counted as spinning](bug-a-wait-counted-as-spinning.md)
- [`apply` and `status` reported what was decided, and not what ran](bug-apply-reports-what-was-decided.md)
- [Giving a bank its keys moved a force-off's bar to another vehicle](bug-bar-follows-a-name.md)
- [A full black box deleted the wrong things, or stopped for good](bug-black-box-evicted-wrongly.md)
- [The black box kept steps that were never committed](bug-black-box-kept-uncommitted-steps.md)
- [The bridge was ready too soon, and kept its first password](bug-bridge-judges-its-broker-once.md)
- [A change or a restore forgot a tariff's common tag](bug-change-forgets-common-tags.md)
- [One small disk halted every shard after `apply --stop`](bug-apply-stop-without-room.md)
- [A change just before a common tag mixed two releases](bug-change-before-common-tag.md)
- [A change forgot when a seat's tenure or a former spare began](bug-change-forgets-when-a-member-began.md)
- [Every clock leapt to a tenure that began far ahead](bug-clocks-leap-to-a-tenure.md)
- [Code ran with params that came with other code](bug-code-and-params-cover-other-tags.md)
- [One unreadable copy at `apply --stop` billed saved moves twice](bug-counts-from-an-unreadable-copy.md)
- [A client that ran through `apply --stop` read STOP as GO](bug-crossing-checks-only-shapes.md)
- [A publisher crossed `apply --stop` with a session and terms that it no longer had](bug-crossing-publisher-keeps-old-terms.md)
- [Messages that were dropped as stale left no trace](bug-dropped-readings-leave-no-trace.md)
- [A durable subscriber with unread messages could never flush after `apply --stop`](bug-durable-flush-after-a-stopped-apply.md)
- [The fail-safe process could not always load the modules after its node had died](bug-fail-safe-loads-too-late.md)
- [A command that threw put the fail-safe off](bug-failed-command-feeds-watchdog.md)
- [`fleet` omitted a barred vehicle, and called a lost one parked](bug-fleet-absences.md)
- [A node with a full disk could not be retired](bug-full-node-never-retires.md)
- [A stop, a restore or a new disk brought earlier code back](bug-generation-does-not-own-its-code.md)
- [`history` and `replay` left steps out, and said nothing](bug-history-left-steps-out.md)
- [Under an init and a script, a node's crash left its devices running](bug-init-above-script-leaves-devices-running.md)
- [A backup with a large backlog could not be restored](bug-large-backlog-cannot-be-restored.md)
- [A log could not be written on sectors of over 4 KiB](bug-large-sectors-halt-log.md)
- [A reading that reached the bridge in its last second never expired](bug-last-second-of-an-expiry.md)
- [Small losses in marks and exports](bug-marks-and-exports.md)
- [A module that crashed as it loaded ended its node](bug-module-crashes-as-it-loads.md)
- [A move sent each portion again and again](bug-move-floods-its-line.md)
- [A halted copy still counted after it had moved](bug-moved-halted-copy-ends-node.md)
- [The Python watchdog gave its write up at a passing error](bug-python-stop-write-not-retried.md)
- [`replay` judged and counted steps that were not asked for](bug-replay-judged-other-steps.md)
- [A restart forgets which actions were stamped](bug-restart-forgets-stamped-actions.md)
- [A restore forgot a session that reconnected during the backup](bug-restore-forgets-a-reconnected-session.md)
- [A roamer said that it was signed off while it held a seat](bug-roamer-forgets-seats.md)
- [A roamer made one needless stop after its start](bug-roamer-stops-after-start.md)
- [A handler that ran away with memory killed leader after leader](bug-runaway-memory-kills-leaders.md)
- [Seats expired when they should not, and did not when they should](bug-seat-expiry.md)
- [A seat outlived the right to hold it](bug-seat-outlives-its-right.md)
- [A subscription to a seat missed its first messages](bug-seat-subscription-begins-late.md)
- [The VDA 5050 example dropped a vehicle's second last will](bug-second-last-will-dropped.md)
- [A sign-off dropped its holder's late moves, or cut off its gateway](bug-sign-off-drops-late-moves.md)
- [One message for a signed-off port ended the bridge, and each later one](bug-signed-off-port-ends-the-bridge.md)
- [A slow stop buried itself in calls](bug-slow-stop-buries-itself-in-calls.md)
- [A flipped bit in a spool lost or repeated moves](bug-spool-damage.md)
- [A spool's file knew no units or enumerators](bug-spool-enumerators.md)
- [A spool's `publish` threw, and had taken the message](bug-spool-failed-sync.md)
- [A spool that had filled its disk never sent](bug-spool-full-disk.md)
- [After a second restore, a spool billed twice or refused itself](bug-spool-second-restore.md)
- [A spool confirmed signs that it never sent](bug-spool-signs.md)
- [After a restore, a running spool took 30 s to connect](bug-spool-slow-after-restore.md)
- [Copies that compared their logs waited for each other for ever](bug-stamps-evict-each-other.md)
- [The stop of an `apply` differed from its forecast](bug-stop-differs-from-its-forecast.md)
- [A subscriber of an ingress port missed messages at each `apply --stop`](bug-subscriber-gap-at-a-stopped-apply.md)
- [A crash on a handler's own thread killed every node](bug-thread-crash-kills-every-node.md)
- [Two folders from one trial made the sound disk give up its log](bug-twin-backups-erase-sound-log.md)
- [Removing a connection dropped what its sender still owed](bug-unwiring-drops-a-senders-backlog.md)
- [`up` founded an empty federation in the folder of a restore that was cut short](bug-up-after-a-cut-restore.md)
- [An evicted copy kept undoing its eviction](bug-evicted-copy-undoes-its-eviction.md)
- [The disk of a vacant place halted a sound copy](bug-vacant-disk-halts-a-copy.md)
- [A truthful vouch left a vacancy on an absent disk](bug-vouch-leaves-stale-vacancy.md)
- [A timeout of `forever` overflowed in a call to a leader](bug-endless-timeout-overflows.md)
- [A stop was made behind the steps of a past tenure](bug-stop-behind-a-past-tenures-steps.md)
- [A signed-off device's readings held up the sound devices](bug-a-commit-for-each-refusal.md)
- [A long number in an `AnyJson` was rounded](bug-anyjson-rounds-long-numbers.md)
- [`apply` waited out its timeout for what could not come](bug-apply-waits-out-its-timeout.md)
- [Renewing the hosts destroyed the code that a backlog needed](bug-backlog-loses-its-code.md)
- [A backup cut its shards on both sides of an `apply`](bug-backup-straddles-an-apply.md)
- [One device's blocked fail-safe held up the commands of the others](bug-blocked-fail-safe-holds-commands.md)
- [The bridge trusted its own idea of a port's progress](bug-bridge-misjudges-a-ports-progress.md)
- [A spare that a change put in use ticked early after the next change](bug-changed-spare-has-no-tenure.md)
- [An ousted publisher reopened a closed session after a change](bug-closed-session-reopened-after-change.md)
- [`close_session()` failed for good at a change](bug-closing-failed-at-change.md)
- [Commands over `message_size_limit` counted as sent](bug-commands-over-unannounced-limit.md)
- [In two deployments, a saved enumerator got another meaning](bug-dropped-enumerator-renamed.md)
- [Earlier Python billed a backlog by today's tariff file](bug-earlier-python-reads-todays-data.md)
- [A node that got SIGBUS as it started spun for good](bug-early-bus-error-spins.md)
- [An edit of a budget gave a backlog the later tariff](bug-edit-drops-carried-common-tags.md)
- [An edited data file halted the backlog of earlier Python](bug-edited-data-halts-earlier-python.md)
- [A client that was ended left its devices running](bug-ended-client-leaves-device-running.md)
- [A tenure's first state was made again with later code or params](bug-first-state-was-made-again.md)
- [A fix reached a backlog only if it was applied during the quarantine](bug-fix-misses-the-backlog.md)
- [A move between versions erased a backlog's code, or started one with the other's params](bug-handover-mixes-versions.md)
- [`incidents` asked a restored federation for an earlier generation](bug-incidents-after-restore.md)
- [Enumerators above 255 were never compared](bug-large-enumerators-unseen.md)
- [A large `incident_quota` kept no records](bug-large-incident-quota-keeps-nothing.md)
- [A late move ran through parts of two releases](bug-late-move-gets-parts-of-two-releases.md)
- [A move from before a change was billed at the change's price](bug-late-move-gets-price-of-change.md)
- [Under a login shell, a container ended before its devices were stopped](bug-login-shell-ends-container.md)
- [A durable subscriber took a new port's messages for repeats](bug-new-messages-taken-for-repeats.md)
- [A node behind a forwarded port never started its drivers](bug-node-dials-its-public-address.md)
- [A broker that went back to an older state counted as no gap](bug-older-broker-state.md)
- [The page said untrue things while a shard had no leader](bug-page-untrue-without-leaders.md)
- [A driver's port stayed off after `readmit`](bug-readmitted-driver.md)
- [A dead node's device ran on if a release had renamed a data file](bug-renamed-file-leaves-device-running.md)
- [A restore brought back a host's old time limit or module](bug-restore-forgets-what-a-stop-replaced.md)
- [One federate that could not start made `restore` refuse the backup](bug-restore-refuses-failed-start.md)
- [A restore left out the ticks since the backup](bug-restore-skips-ticks.md)
- [A session that was closed during a backup kept some of its counts](bug-restore-tears-closed-session.md)
- [Python that was rolled back billed new moves by its old data](bug-rollback-keeps-old-data.md)
- [A saved message was listed as one to send again](bug-saved-message-listed-for-correction.md)
- [One bridge's messages made a port forget another's ids](bug-second-bridge-evicts-ids.md)
- [A restore judged one module for a backlog, and the nodes ran another](bug-seed-names-no-code.md)
- [A passing shortage halted a copy for good](bug-shortage-halts-a-copy-for-good.md)
- [A spare ran new params with old code](bug-spare-begins-before-its-code.md)
- [Messages to a spare were dropped with no record](bug-spare-drops-unrecorded.md)
- [Other units or numbers stranded a spool's moves, or changed their meaning](bug-spool-across-other-units.md)
- [Folders that were put back as a shift began lost a spool's moves](bug-spool-rollback-as-shift-begins.md)
- [A saved end of stream had no receipt, or a false one](bug-stale-declaration-had-no-receipt.md)
- [Readings that were under way in a dead spot were stamped as new](bug-stale-readings-stamped-as-new.md)
- [A stop swallowed a single tick](bug-stop-swallows-single-tick.md)
- [A tenure began with one version's code and another's params](bug-tenure-began-with-other-code.md)
- [Tests that failed now and then](bug-tests-that-failed-now-and-then.md)
- [A trial passed code that had not run or was too slow, and blamed sound code](bug-trial-judges-by-the-wall-clock.md)
- [Two tried snapshots made a sound log pass for an old one](bug-twin-snapshots-cut-sound-log.md)
- [A vacancy that 0.3.0 had left stale was trusted after the upgrade](bug-upgrade-keeps-stale-vacancy.md)
- [A booking shut every vacant seat, and delayed inputs read as absent](bug-vacant-seats-drop-bookings.md)
- [The verdict of `apply --stop` rested on one disk](bug-verdict-rests-on-one-disk.md)
- [A backlog ran the earlier code with later params](bug-backlog-runs-old-code-with-new-params.md)
- [A backup from the middle of a rolling restart could not be restored without repricing](bug-backup-amid-restart.md)
- [A client's time fell at a change](bug-client-time-falls-at-a-change.md)
- [`force-off` of a parked vehicle reports one from an earlier shift](bug-force-off-reports-earlier-one.md)
- [Removing a vacant seat ended every publisher that had sat in it](bug-former-seat-ends-publisher.md)
- [A last stop was thrown away with its TCP line](bug-last-stop-dies-with-tcp-line.md)
- [A live apply charged a backlog twice](bug-live-apply-charges-backlog-twice.md)
- [A move of a busy log never caught up](bug-move-never-catches-up.md)
- [`apply --stop` dialled a node's old address](bug-moved-node-strands-apply-stop.md)
- [A program that read its spool's file lost the lock, and then moves](bug-reading-a-spool-unlocks-it.md)
- [A seat that is taken during a stop starts from the old tariff](bug-seat-taken-in-stop-keeps-old-tariff.md)
- [A client that promised seldom made `apply --stop` stop in vain](bug-slow-promises-stop-in-vain.md)
- [A running spool forgot the nodes that it had learnt of](bug-spool-forgets-other-nodes.md)
- [A spool dated moves by a wrong clock](bug-spool-trusts-wrong-clock.md)
- [`stop` beside `apply --stop` exits with 0, and the federation runs on](bug-stop-beside-apply-exits-0.md)
- [A watchdog wrote its stop into another file](bug-stop-goes-into-another-file.md)
- [A suspended Python client's device ran on](bug-suspended-client-leaves-device-running.md)
- [After `apply` said `unavailable`, a backlog ran its code](bug-unavailable-apply-bills-by-its-code.md)
- [After a refusal at the stop, no node could load the earlier module](bug-unloadable-module-ends-nodes.md)
- [`verify --stopped` calls a message lost that waits for a silent client](bug-verify-blames-wait-for-client.md)
- [A black box left steps out after the folders were put back](bug-black-box-skipped-steps-after-going-back.md)
- [A restore ran whatever files the hosts had](bug-restore-ran-hosts-files.md)
- [Retired nodes took a backlog's code with them](bug-retired-nodes-took-backlogs-code.md)
- [A shard that was down made up its outage with withdrawn code](bug-downed-shard-runs-withdrawn-code.md)
- [Two seeds fail on records, and were not traced](bug-two-untraced-seeds.md)
- [A new leader keeps an inherited hold for 20 ms](bug-inherited-hold-lasts-too-long.md)
- [On a lossy network, the lead does not go home](bug-lead-stays-away-on-lossy-network.md)
- [Five documented limits, tried](documented-limits.md)
- [What the fixes of 0.4.0 cost together](cost-of-the-second-fixes.md)
- [The spool's record only grows](spool-ranges.md)
- [Three losses that no system can tell](what-no-system-can-tell.md)
- [Three waits that remain](waits-that-safety-needs.md)

## Designs that were built and lost

None of these is in the tree.

| Design | Commit | Removed by | Why |
|---|---|---|---|
| One scheduler, a hot heir and moving copies | ea2f285 | b278b5b | [It made several loads worse](unlanded-speed-work.md) |
| Followers replay every step | 2db1560 | 470efcf | [More cores, and no shorter gap](failover.md#the-choice) |
| Recursive bisection | d4a85f6 | bc40ccc | [It parted sinks from their senders](placement.md#which-metis) |
| Making a hub's units look lighter, and cutting again | 92d1d58 | 75ef472 | [It left small zones split](placement.md#counting-packets) |
| Frames on TCP, with a low retransmit timer | 80d687e | 4724864 | [It needs Linux 6.15, and the right congestion control](transport.md#packet-loss) |
| A lease with no second copy, in a shard that has one | a1f38c6 | 2c378ee | [One dead node could hold up a shard](leases.md#the-choice) |
| Feeding the third copy once a heartbeat | 5a62a9e | 2ecef60 | [It saved no CPU under leases](wake-ups.md#feeding-the-third-copy-less-often-built-and-removed) |
| Work waits until only a takeover's planned time is left | 2725b94b | a37c4502 | [It added 4 ms to the worst lag in a takeover](cost-of-a-commit.md#fewer-commits) |
| A leader's own sync wakes it only once a follower has answered | 53b4bc75 | d1e11fa6 | [It saved no processor time](cost-of-a-commit.md#fewer-commits) |
| A strict grid for entries | 9c7d953d | 095aa5c8 | [It spent a takeover's slack for 1 to 4% of the cores](grid.md#the-options) |
| Taking readings in only when a worker's own sleep ends | 0b70a35b | d2efc241 | [It saved 5% of a worker that had time to spare](dense-edge.md#options) |
| Each real-time thread's share is capped | 13fb3f9f4 | 3b376d990 | [A full host still did not stop](full-hosts.md#options) |
| Real-time threads step down together | 3b376d990 | 6ed31a361 | [Takeovers in a slight overload](full-hosts.md#options) |
| A line paces its readings | 97578b0c0 | ef29a06d2 | [Dearer for the nodes, and less informed](ticks.md#every-datagram-beyond-two) |
| Letting a surge's readings share a datagram | 9eff7f31a | 055ac25c9 | [It saved a ninth of the vehicles' cost in a surge, and more readings were late](dense-vehicles.md#sharing-datagrams-in-a-surge) |
| A seat's connection counts in its node's load | d6f3cc2b7 | 292d40eb7 | [It showed no gain on 40 machines](separate-machines.md#the-field-port-beside-the-bare-probe) |
| A crowded heir pauses its replay | ca523383 | bebdc297 | [No clear gain, and a slower takeover](shedding.md#pausing-a-crowded-heir) |
| Sealing a large tick in instalments | 3f28500d | 7eb1e760 | [It took more CPU, and carried no more load](large-ticks.md#sealing-a-large-tick-in-instalments-removed) |
| One batch on its way, on small hosts | af252b4 | dc20f97 | [It cost a round trip at each hop](small-machines.md#one-batch-on-its-way-removed) |
- [Checking releases: an oracle that knows only what `apply` said](checking-releases.md)
- [A wider port overran a state that was sized for the old width](bug-width.md)
- [A second epilogue dropped the next holder's booking](bug-second-epilogue-drops-booking.md)
