# A move from before a change was billed at the change's price

**Found by** a model testing the fixes of `apply` from outside, as `late-move-gets-price-of-change`.

A change refused to reprice a backlog that it could see. A move that was still in a vehicle got the new params and code, since the new generation knew no others.

`keep_tariffs_of_late_work` now gives them a common tag just after the stop, as a live `apply` would. That covers each federate which is downstream of a client that is behind the stop, and which a `complete` federate can see. `deployments.a_late_move_keeps_the_tariff_from_before_a_stop` shows it through two stops.

**Cost.** Exports and packs also carry the earlier C++ module of such federates, and a change loads it once.

**Left.** [Linked stages go back together](bug-late-move-gets-parts-of-two-releases.md), or not at all. The earlier pair cannot run after a migration, with other ports or fields of `Params`, or as Python that cannot run beside the new. Params with a list may be by slot, so they are not kept if the slots change. Late moves then get the new tariff, which remains a known issue. A refusal there was not built: nearly every connected vehicle is a little behind a stop, so nearly every migration would be refused.
