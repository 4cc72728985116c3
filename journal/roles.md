# Roles, the waiting room and hidden participants

An app could not promote, silence or hold back anybody, since grants were fixed at the join. The constraint on every answer was the
feed: a room's roster and public events cross each gateway's link once, so anything that gives people different rosters is expensive.

## A guest has not joined

| Option | Why not, or why |
| --- | --- |
| Join with no grants, and promote | The guest sees who is in the meeting, and everybody sees the guest. It costs a handshake and a roster each |
| Join, with a roster for each kind of viewer | Three rosters, and a new one whenever a role changes, in the middle of a gap-free feed |
| Leave the `Join` unanswered (chosen) | No id, roster, feed or transport. Gateways already repeat an unanswered join at each new owner, so handoffs needed no code |

The log has only who waits and what was decided, so an admission finds a guest who is between owners. Moderators get the list as a
message that replaces the last, like talkers. As events it would have needed history for somebody who becomes a moderator later.

A policy lasts for one meeting, and the first join makes a room. So a guest who comes before the host would walk in, and that is why a token
can say `wait` too. Guests keep a meeting going, and hidden participants do not, or a recorder would record an empty room for ever.

A hidden participant is in no roster, not even its own, which keeps one roster for all. Its attributes and grants cannot change, as those events are public.

## A change of grants is two entries

The first has the new grants. Ordinary `muted` and `unpublished` events follow, so that older clients, webhooks and the checkers
need no second way for a track to end. An owner can die between the two. With the consequences first, a request that was then refused would have
had an effect. So they come second, as a function of the state (`Owed`), which a successor runs too.

## What outlasts a reload

Our first rule was the one for attributes: a newer token has the last word. But apps sign a token for each page, so a reload would have lifted
every mute. A change now holds unless the newer token's grants differ from the last token's, which shows that the app has decided something.

A resume replays the feed under present grants. Somebody who was away and was then given `subscribe` would have read the chat from before it.
The member keeps the position of that grant, and `TestALaterGrantShowsNoEarlierMessage` holds it across a crash.

## Versions

An older worker would ignore all of this, and silently lift a mute. It is part of room version 2, and a room of version 1 refuses each such
change or token by name. Only audio slots are dropped without a word, since every browser asks for them and learns the number from its route.

## A removal, and an app's clock

A removal bars tokens from before it, by `iat`. With the app's clock 20 s ahead, a spare token from just before seemed newer.
Barring 30 s more, the greatest skew allowed, would keep out somebody who is invited back at once. The room now keeps the
furthest that any token's `iat` was ahead at its join, and adds that. What is left is the age of the freshest token at its join, usually milliseconds.

## Sound

Pinning, a screen's sound, hearing more than three and recording are one mechanism: audio slots that a logged subscription fills. The other design was an unlogged message
with a count of talkers and a list of pins. It needs no write, but would have changed the numbering of slots and the talker selector, and each crash would have cost it a further round trip.
