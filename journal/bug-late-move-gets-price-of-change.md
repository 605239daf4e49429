# A move from before a change was billed at the change's price

**Found by** a model testing the fixes of `apply` from outside, as `late-move-gets-price-of-change`.

A change refused to reprice a backlog that it could see. A move that was still in a vehicle got the new params and code, since the new generation knew no others.

`keep_tariffs_of_late_work` now gives them a common tag just after the stop, as a live `apply` would. That covers each federate which is downstream of a client that is behind the stop, and which a `complete` federate can see. `deployments.a_late_move_keeps_the_tariff_from_before_a_stop` shows it through two stops.

**Cost.** Exports and packs also carry the earlier C++ module of such federates, and a change loads it once.

**A second fix.** The earlier pair cannot run after a migration, with other ports or fields of `Params`, or as Python that cannot run beside the new. Late moves then still got the new tariff, with no word. Such a change is now refused, as it is for a backlog that is already there, and the refusal names the client and `--apply-to-backlog`. `deployments.a_late_move_gets_another_price_only_with_consent` shows it.

Running the earlier code beside other fields of `Params` was rejected after reading `CodeKeeper`: a leader hands each idle federate to the new code, which could not decode the earlier params.

Nearly every connected vehicle is a little behind a stop, so the stop of an `apply` now waits for each client's progress (`StopTally.ForAChangeItAwaitsAClientThatNoWorkWaitsFor`).

**Its cost.** With any silent client, that stop takes its full 2 s. A client that has been silent for under 3 s is not foreseen, so the refusal then comes after the halt. After a plain `stop`, a migration usually needs the option if vehicles were signed on.

A model testing from outside found two more ways in: a release that deletes a data file of the earlier code, and one failed read as the change tries that code. Both are now refused in the same way (`deployments.a_late_move_is_not_repriced_because_the_earlier_code_fails_to_load`). The first could run on the nodes, but a change does not get their kept data.

**Left.** This fix adds refusals at the stop, and a model testing it found two costs. A client that promises progress only every 5 s has the change refused after the stop (`slow-promises-stop-in-vain`). If the earlier code cannot load at all, its plan could not start again, which is [now fixed](bug-unloadable-module-ends-nodes.md) for a missing data file. The fix stays, since a silent wrong bill is worse. Giving kept code its copy of a deleted data file was tried first, which did not help and was undone.

That test once got no verdict. It deletes a file that the running module needs, and applied before the vehicle had been silent for 3 s, so the refusal could come only at the stop, after which no node can load the module. It now waits for that silence, and asserts the same.
