# Tests that had been loosened

A model read the commits from ddfbb37 to b96503ba, and listed the tests that were loosened after they had failed. Each old condition was put back and run, unless its row says otherwise.

| Test | What had been loosened | Now |
|---|---|---|
| `Stop.CompletesThoughItsCalls...` | It was switched off. | Restored, and [its bug is fixed](bug-slow-stop-buries-itself-in-calls.md). |
| The known issues' tests | CI no longer ran them. | Restored. |
| `Lateness.AGuest...` | Its lag could be 4.5 s. | Restored to 4 s, over the whole run. |
| `Lateness.AStepsSilentInputs...` | Records were not counted against the timeouts that the federate saw. | Replaced. A record may cover several steps, and the steps that all of them cover must be exactly those seen. The log takes 202 kB, where the old bound allowed 551 kB. |
| `Lateness.AZoneWithSilentInputs...` | The zone had only to keep up with its shard, which might never catch up. | Replaced. The old bound fails: the zone has reached 608 ms at 700 ms, and not 650 ms. Its thread has a tenth of its time to spare, so that bound needs the zone to go before 90 others with the same deadline. Now all 91 must have caught up ten times the pause after it. |
| `CopiedIncidents.TheKeeperKeepsUp...` | Only the mean backlog was bounded. | Restored, for each of 20 readings. The peak was 1,313 of 2,000. |
| `Fence.OverdueTicksKeepStep...` | The bound went from 6 quotas to 20, in a longer outage. | The old bound fails, with 11.4 quotas of 1 MiB. A shard with deadlines may store 8 MiB before it waits for its readers, so that its brakes return sooner. The old case runs again with a bound of 12, which is looser than it was. |
| Two of `TunnelEnds` | A command followed its reading by 1 ms, and not 6 ms. | Restored, with both values, as `TunnelPhases`. |
| `Generations.NoneStartsFromABackup...`, `Change.RefusesABackup...` | The tried backup was always ahead. | Restored. The first is now `TriedElsewhere`, with a backup that is behind, level or ahead. Each is refused. |
| `Tunnels.AClientFollowsATakeover...` | It waits for every copy between pauses. | The old test fails nearly always, and was traced. Its client has a patience of an hour and no standing question yet, so the first pause lasts 4 s and the place becomes vacant. The next node is paused 12 ms after the thaw, and a copy [needs both others](../docs/internals/disks.md#vacant-places) to take a vacant place. That wait is documented, so the test stays as it is. By hand, a second pause straight after one of 0.7 s was survived three times of three. |
| `syncs.commands`, `NorFromItsPeers`, `large_page` | Nothing, by the list itself. | Unchanged. |
| `Claims`, `Cost.ALoop...`, `NeedlessWork` | A total in place of a count for each seed; 20 more bytes for a new field; the best of five timings. | Read, and unchanged. None bounds a promise. |
| The simulator's grace after a fence | One more maxwait. | [Reviewed before](simulator-allowances.md#the-grace-after-a-fence), and unchanged. |
| The simulator's `waited_for_cycle` | An entry of a sink or a port may stay open for one cycle. | Read, and unchanged. It does not apply if the wait passes the end of the maxwait, so it hides no late start. |

These have not been put back or run.

| Test | What is still loose |
|---|---|
| `clients go on`, in the outside check | A stall is bounded by six answers of `status`, and not by the clock. Any fault excuses a shard with no leader. |
| `port.driver` | Live changes and the timed dead spot have a deadline of 2 s in every build. At 40 ms they would assert a wall-clock bound. |
| `Up.NothingIsTrimmedAhead...`, and the black box's stops | They wait 90 s for a stop, for the same reason. |
| The simulator's thaws, rings and unwitnessed logs | Nobody has planted bugs to see those checks fail, or bounded the halts that are excused. |
| `RandomFaults` of replication | A tried backup is wiped if recovery stalls after a move. |

## Tests that were changed after fb9344f6

A model that wrote none of them read every edit to an existing test or fixture up to 874d8cd5, except for the simulator's rider. It put no old condition back.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_restored_backlog_keeps_its_code_on_hosts_with_a_later_module` | Not by the manual of its time, by which a host's module that no `apply` had replaced was new code. But a restore cannot tell that module from one that [came with another price](bug-restore-ran-hosts-files.md), so the rule had to change. The changelog says so. | Yes. It still demands the old code for the backlog, and has three exact bills for two. It no longer has a start bring new code over a restored backlog. By hand, a restart after a restore did that rightly. |
| `data_files.a_restored_backlog_keeps_its_data` | It expected the host's price after a restore, by that same old rule. | Yes. The backlog's bill is as before, and the host's price must begin exactly at its `apply`. |
| `a_restore_refuses_a_backlog_whose_code_is_lost` | Yes. It demanded exit code 0 for a backup that lacked code which a backup promises to hold. | It is stricter. Both checks of `restore` remain, and the earlier file must be untouched. |
| The known issue `failovers-fill-disk-for-good` | No. Its case, with disks of one size, is fixed. | It now shows what remains, at a lower threshold. Three `Fence` tests have the old case, but only in the simulator. |
| `priced.py` of the known issues | No. Its helpers went with the fixed issues that used them. | The new helper demands the exact price too. |
| The spool's `Vehicle` | No. | Yes. It now supplies the host's clocks, and no assertion changed. |
| The fixtures `Crowd`, `Front`, `FencedSite`, `Zone`, `LaterAccount` and `books.cpp`, and those of Python's backlog, crossing, sink and data file tests | No. | Yes. They gained options and types, whose defaults leave the old tests as they were. `contexts_test.py` follows a function that moved. |
| `folders_test.cpp` and `harbour_test.py` | No. | They are stricter, since they open format 5 too. |

## With schedules

| Test | Change | Why | Second reader |
|---|---|---|---|
| `simulation.cramped`, under the address sanitizer | A seed may take 1,200 s of processor time, and not 300. The new `cramped_cost` gives the same seeds 60 s in the ordinary build, where they had 300. | Seeds now make other runs. Seed 1000038 draws a loop that is slower than its tags, and 28 s of faults, so its stop takes 550 simulated seconds. That costs 23 s, and about eleven times as much under the sanitizer. Its profile is flat. | It found no fault of the product, and the limit wrong as a guard against spinning. But the old limit was also a bound on cost, of about 28 ordinary seconds, so that bound is now twice as loose. |
| About ten tests that ship code, and are not about trials | They give `--trial=0s`. | A trial now fails if a quarter of a budget is late at its end, which a loaded host can cause. | No assertion on a bill was lost, but fewer tests show sound code passing a trial. |
| The simulator's hold check | It excuses a new leader's wait for a module that it inherits. That was widened twice after seeds failed. | A shard may have no copy with the module loaded. | Accepted, since the federate's recorded load bounds it. |
| `outside.code_is_applied_under_faults`, which is new | It runs only without sanitizers. | It needs a quiet host to become healthy. | Noted. |

## With boot marks

`SecondFailure` now waits until every copy is current before its faults. The faults and the assertions are unchanged. A second reader found that the old test could kill a copy before it had joined, for which nothing is promised, and that the new one is as strict on the rest.

**That was a wrong guess at the failure which led to it.** Under the thread sanitizer a shard had waited for the dead node, and it did so again with the wait. No shard had a leader, so the whole file of marks was gone. Another pass of the tests ran in another mount namespace, where this test's folders did not exist, and one of its nodes had swept the file while nobody held its lock. Beside a loop of such starts, five runs of six failed. With a place for marks in each pass, none of six did. The same can happen to containers that share a place, so it is a known issue.

## The oldest incident records on a full disk

Seed 5000923 failed at 495e11460, since one copy lacked its first records. Its disk had run short while it kept 762 KB of them, so it dropped the oldest quarter after counting them, as [it should](../docs/internals/disks.md). No seed had reached that before, and the check knew only of records that a full disk never takes.
The check now lets a copy whose disk was full lack its oldest records, and only if its own counts cover their times, and each input's timeouts and tardy messages. That is a new excuse, though a narrow one. A second reader had it confined to the oldest.
