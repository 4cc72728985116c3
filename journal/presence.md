# Calls without signalling

## The problem

Presence meant a WebSocket. Somebody behind a blocked page or a dead gateway was removed after 30 s while their audio was
being forwarded (`TestMediaIsPresence`: "nobody asked for left REASON_TIMED_OUT"). A drain was worse: its relay ended after 5 s, and a
client cannot learn its new route without signalling (`TestACallOutlastsItsSignallingAndADrain`: "the media stops after 8s").

## Presence

Fresh, authentic SRTP or SRTCP counts. A STUN check does not, since anybody on the path can replay one.

That was not enough. After a crash such a person's media goes to a dead address, and to the successor they look like somebody who has left.
Giving everybody a longer window would leave ghosts for minutes after each crash. So the owner logs who has only media, and
just those get 5 minutes from an owner that they have no way to. The mark is cleared when their media stops on a path that works.

## How long a drain waits

| Option | Verdict |
| --- | --- |
| Do not move a room that has such a person | One blocked page holds up a rollout, and placement needs to know of each |
| A deadline for every relay | Balancing would cut off calls for no reason |
| **Relay for as long as it is used, with a deadline only for a worker that is stopping** | Chosen |

A relay for one person costs next to nothing. The deadline is 60 s with a quorum. Somebody who sends nothing for 10 s is not waited for,
which is above the 7.5 s that may pass between a listener's reports.

We expected a second drain during a relay to need a protocol of its own. It needed none: a relaying owner already passes datagrams both ways,
so relays chain. It only had to stop timing its predecessor's link by its own phase.

## A successor that nobody can reach

The same relay keeps calls alive when a new worker's media address is wrong. That would hide the fault until the old workers had gone. So a
successor counts the people who have had their route for 2 s and still come through the relay. If they are at least two, and more than have
ever reached it, it fails its readiness check and tells the store. Comparing with all who ever reached it keeps one office's firewall from condemning a worker that works.

## Talkers

Talkers are not in the log, and only changes were sent. Somebody who stopped during a handoff or a lost connection stayed marked for good
(`TestSomebodyWhoStopsTalkingUnseenIsNotShownAsTalking`: "talkers shown: got 3, want 0"). An empty list with every resume would blink
every talker off in each takeover. A new owner therefore waits 500 ms before it says that nobody is talking.
