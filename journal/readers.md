# One rule for who sees an event

Live delivery, a member's catch-up, a leaver's last events and a repeated join each had their own idea of a feed. They used the grants of now, of the end, or no
feed at all. Bugs [16](bugs/016-repeated-join-misses-messages.md), [17](bugs/017-own-message-refused.md), [19](bugs/019-reads-before-grant.md) and [20](bugs/020-mute-undone.md) were their disagreements.

`room.Reader` now decides for all of them. It has a stay's id, its join's position, its grants, and the positions at which its right to read changed. One's own events always pass, and
a message to the room is judged by the right that was held at its position. That also ended a documented limit: losing a grant while away no longer hides what was sent before.

A member keeps its last 32 such changes, from room version 3. Before the oldest it reads nothing. The entry that ends a stay carries the same fields, which replay ignores, so they are written in every
version. For a departure that an older build logged, the reader gets messages only from its last change of grants.

Keeping the stays of leavers in the snapshot was the other way. It would have put some 50 KB into each snapshot of a busy room, for records that are useless once the history has gone.
