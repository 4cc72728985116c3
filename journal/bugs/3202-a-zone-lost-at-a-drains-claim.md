# 3202. A zone that is lost at a drain's claim

**Found by** one cell on 35 machines, at b99dfbc2†. It is what [2750](2750-a-zone-lost-during-a-drain.md) left.

**Showed as** a gap p99 of 2,834 ms for the loss of a zone, through one room of 699 people. Those behind that zone's gateways waited 3 to 4 s.

**Cause,** from the servers' logs. The room was drained to a young worker in its owner's zone, and the zone froze 23 ms after the claim. The claim named the next standby, but clients learn of that from the successor, which never ran the room.
So both workers that they had pairs with were gone. The room went to a worker that had no path to anybody, and each client needed a gateway to find it.

The window lasted from a claim until the successor's routes had arrived. In the seeded simulation a loss 0, 5 or 20 ms after the claim fell in it, and one after 50 or 200 ms did not.

**Fix.** A room has [two standbys](../two-standbys.md), and a move replaces only one. That entry has the other options, and the cost.

**Tests.** `seeded.TestAZoneThatIsLostAtADrainsClaimNeedsNoGateway`, the tests of a drain in `placement/second_test.go`, and a kill of the owner with each standby in `sdk/js/test/standby.test.ts`.
