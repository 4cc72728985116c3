# 440. The simulator took a full fleet's `REJOIN` for a false refusal

**Found by** `scenarios/full-fleet-kill.yaml`, which had one `refused_with_quorum` in 24 runs. Its text was not kept.

**Showed as** eleven such violations in four of eight runs of that scenario with a smaller fleet (`--bandwidth 20`) on overloaded cores. All that were printed were a `REJOIN` for a join.

**Cause.** [Bug 60](060-retry-when-full.md) keeps a late copy of a refused join out in two ways, and the checker knew neither.

| The owner's reason | When | Seen |
| --- | --- | --- |
| Another copy of the join was refused | The join was repeated at a takeover and got `FULL`. Its client keeps the secret, and there is room later | With the kill in mid-rush |
| The join is too old to tell | The store refused to make the room for somebody else while this join was on its way, and then made it | With the kill early or late |

We had guessed only the first. The second is the commoner, and needs no crash. Both are what `docs/protocol.md` says: the client joins again by itself, and its app sees no refusal.

**Fix.** The checker takes `REJOIN` as true once after the same client's `FULL`, or if another's join to that room, with nobody in it, got `FULL` while this one was on its way, give or take 250 ms of a gateway's clock. Each `FULL` is still judged itself.
A join's record also lacked its participant, so a join that was refused with a code such as `GONE` would have crashed the checker.

**Why the servers stay as they are.** An owner cannot tell a live join from a late copy but by asking its client, which is what `REJOIN` does. A new secret after each `FULL` would spare only the first case a round trip.

**Test.** Five plots in `TestPlantedBugs`: two that were flagged before, and three that must still be. The owner's side is `TestNoCopyOfARefusedJoinGetsInLater` and `TestNoCopyOfAJoinGetsIntoARoomThatWasRefusedSince`.
In eight more such runs owners logged ten of these refusals, and there was no `refused_with_quorum`.

**Cost.** None outside the simulator.
