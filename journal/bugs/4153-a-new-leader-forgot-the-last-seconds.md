# 4153. A new leader forgot the last seconds

**Found by** a model that traced the tails of two large runs.

**Showed as** gaps of up to 677 ms in planned moves, for people whose gateway had frozen together with the store's leader. The rooms went to standbys that those people had not heard of.

**Cause.** The rule of [bug 2751](2751-moves-behind-a-silent-gateway.md) went by the gateways that had greeted the term, and a frozen one never does. All else that holds a planned move back was in the last leader's memory too.
So its successor drained during a takeover, evened out the fleet in the middle of an upgrade, gave rooms back to a worker that had just shed them, and forgot a pile.

**Fix.** A gateway keeps a link to every node of the store. A term now begins with those links, and takes each gateway to be silent until it hears from it. A healthy one answers within a round trip.
A planned move's claim carries its reason, and one function notes a move for the leader that makes it and for the next. The last release ignores that field.

**Not chosen.** Waiting 10 s after every election needs no links, but would hold up drains when no gateway is silent. A list of gateways in the batch's header is a new format.

**Cost.** A planned move's claim is up to 14 bytes longer. After an election, a room whose owner or standby has changed in the last 10 s waits a second before a planned move.
A node that starts after a gateway has frozen, and leads within 10 s, cannot know of that gateway. It holds moves back only if many workers were lost too.

**Tests.** `lead.TestANewLeaderWaitsForThePeopleOfAFrozenGateway`, and the three in `placement/election_test.go`. The scenario that first showed it passes.
