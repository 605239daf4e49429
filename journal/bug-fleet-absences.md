# `fleet` omitted a barred vehicle, and called a lost one parked

**Found by** models testing the spool and the seats from outside.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `spool-fleet-omits-barred-vehicle` | The bar on a holder without a seat named no pool, and the roll call skips those. | It names the pool where the holder parked or last sat. | `Fleet.ListsAHolderWhoIsBarredAfterItHasSignedOff` |
| `edge-lost-vehicle-shown-as-parked` | A shard keeps a parking until that holder sits there again, and `parked` outranked `expired`. | Of those two, the later counts. | `FleetReport.OfAParkingAndAnExpiryTheLaterCounts` |

**Elsewhere.** A holder that had signed off as `left` is listed too.
A parking still outlasts work in another shard. So a vehicle that then leaves is shown as parked, and the sums in `status` count it in each shard that knows of it, as they now do a barred one. Mending that needs the shards to tell each other, or to record each leaving.

The fixes cost no speed, and change no format.
