# Which meeting a join is for, and how old it is

Any message can arrive after its copy, after its sender gave up, and after its meeting. The second version knew a late join only by its
secret, among the last 1,024 departures. That missed a join that never committed, everybody who was in the room at its end, and every
name whose log had been deleted. A resume named no meeting at all. Bugs [10](bugs/010-forked-feed.md) to [14](bugs/014-end-unheard.md) came of that.

## The design

**The meeting.** Any epoch of a meeting names it, as for admin commands. A resume has it from the client, or else from its ticket. A guest has it
from the epoch of her `WaitingRoom`, and the gateway and the owner stamp it on a join that they hold. A request for a meeting that is over gets `GONE`.

**The age.** A gateway notes the time before it answers the WebSocket's upgrade, since no client can have sent anything by then. It takes off the age that the client
states for a repeated join, and passes the result on in the shard's time. So a delay on any hop can only make a join older. The time is logged with the
credentials, which older workers carry along unread, and a join never replaces one that was asked for later.

**The horizon.** A log knows the time before which it cannot tell whether a join has had its turn: 30 s before its own creation, its last meeting's end, or
the departures that it has forgotten. An older join with an unknown secret gets `REJOIN`. That answer is a test of life: a client that is still there
comes straight back with a new secret, and one that has gone changes nothing. So a wrong guess costs one round trip.

**The log stays** for 30 s after anybody was in it, on the clock that stops in outages, and a successor counts afresh. That is what lets the next log of
that name trust everything younger. A gateway has a room made only for a join under 20 s old.

**The end remembers** the secrets of its people and guests, and its entry lists each stay, so that any owner can finish their feeds. A released client's guest
names no meeting on a new connection, so for her sake the log stays while her token lasts, for 10 minutes at least and a day at most.

**Stragglers.** A released client says of no join how old it is. So the log lists those that may have had [no answer](bugs/013-guests-reopen.md), and those that were [told to join again](bugs/200-rejoin-bound-to-nothing.md), and stays for them too.

## What was turned down

| Idea | Why not |
| --- | --- |
| Order joins by the token's `iat` | A reload often has the same token, and many have no `iat` |
| Reset links that are given up, and drop hellos after a stall | The client's own network can delay a join just as well |
| `REJOIN` for every join that a later one overtook | An old page that is still alive would throw out the new one. It is kept for joins within 250 ms, which clocks cannot order |
| End a stay in the log when its repeated join cannot be served | The owner cannot tell that join from a late copy, whose holder is in the call |
| A flag on the admission for an expired token | An older worker would ignore it, and let anybody in. It travels in a field of its own |

## Review

A model that did not write it found that a `REJOIN` makes clients fetch a fresh token, which lifts a removal. So a removal is now checked first.
It also doubted the 250 ms, for a gateway whose copy of the clock lags by more. That takes every heartbeat since its start to have been that late, and a reload within the lag; it was left.

## Limits

- A gateway of an older build sends no age and no meeting, and a worker of one deletes an ended log at once. The horizon and the end's memory need room version 3.
- A released client's guest who is offline for over a day after the end, with a token that lasts, looks like a newcomer.
- A guest whose token has expired needs a fresh one after a new era, unless [her connection held](bugs/113-guest-in-a-new-era.md).
