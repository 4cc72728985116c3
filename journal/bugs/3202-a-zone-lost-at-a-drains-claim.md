# 3202. A zone that is lost at a drain's claim

**Found by** one cell on 35 machines, at b99dfbc2†. **It is open.** It is what [2750](2750-a-zone-lost-during-a-drain.md) left.

**Showed as** a gap p99 of 2,834 ms for the loss of a zone, through one room of 699 people. Those behind that zone's gateways waited 3 to 4 s.

**Cause,** from the servers' logs. The room was drained to a young worker in its owner's zone, and the zone froze 23 ms after the claim. The claim named the next standby, but clients learn of that from the successor, which never ran the room.
So both workers that they had pairs with were gone. The room went to a worker that had no path to anybody, and each client needed a gateway to find it.

The window lasts from a claim until the successor's routes have arrived. In the seeded simulation a loss 0, 5 or 20 ms after the claim falls in it, and one after 50 or 200 ms does not.
`TestAZoneThatIsLostAtADrainsClaimNeedsNoGateway` is marked.

| Option | Against it |
| --- | --- |
| Prefer the former standby while the new one is very young | The Go client still follows that one, but the SDK has Chromium drop the pair when it lists a new standby. It would improve the simulator's figure, and nothing for those browsers |
| Wait with the move until the next standby is paired, or keep the present one through it | Clients keep one standby, and until the claim that must be the destination |
| Never drain within a zone | An upgrade that goes zone by zone would move each room twice |
| Two standbys during a move: the destination, and one outside its zone | It would close the window. It changes the route, the store's record of standbys and the ICE of both clients, and was not begun |
