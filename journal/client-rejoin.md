# Joining again, without the last meeting's ids

## The problem

After a new era of the store the clients join again by themselves, and ids start over. A `Remove(id)` made in between was queued for the
new meeting, and removed whoever had that id there. And somebody who had been removed while offline came back with her old token.

`TestNoRequestCrossesIntoTheNextMeetingOfTheRoom` showed the next meeting being sent a removal, a mute, a private message and the room's end.
It also found a case that nobody had reported: a track that had been unpublished kept its old id, so a second `Unpublish` named
somebody else's. `TestNeitherARequestNorSomebodyRemovedCrossesIntoANewEra` shows both faults on real processes ("eve's call goes on").

## Requests

| Option | Verdict |
| --- | --- |
| Refuse from `REJOIN` until the application has the new roster | Chosen. It covers the callbacks, and any call during the rejoin |
| Bind requests to a life | Chosen, for goroutines that keep an id across the whole rejoin: `Client.In`. In the SDK each roster entry remembers its snapshot, so passing the object is enough |
| Start each meeting's ids at a random base | Only probably right, and ids are small numbers in every log and tool |
| Shift ids inside the client | They would disagree with the admin API, webhooks and other clients |
| Refuse for ever any id that once meant somebody else | Exact, but it breaks a program that takes the new ids properly |

A bare number that an application keeps after it has been told of the new roster cannot be told from a new one.

## Who comes back

Removals live in the store, which is what was lost. A client that was attached to the end has had its whole feed, so it knows that it was
not removed. One that was away cannot know, and neither can the servers. Only the application does, so that client needs a fresh token.

We tried to keep more calls by trusting a client that had been in touch a moment ago. A laptop that wakes reads its last buffered message
as if it were new, so any window lets the removed person in. The price of having none: if the gateways and the store are lost together,
clients with a fixed token end, with a reason that says so.
