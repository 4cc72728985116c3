# 4522: packets come twice if the worker crashes with the gateway (open among lossy packets)

**Found by** a model that tried to break the fix of [bug 4042](4042-packets-came-twice-after-a-long-outage.md). The last release has it too.

**Shows as** 10 of 10 packets handed to Chromium's app again, when her gateway and the room's owner crash together as a store outage of 32 s begins. With an outage of 8 s none is.

**Cause.** The owner that knew her position is gone, her SDK has forgotten its numbers, and her token's position is up to 10 s old.

| Remedy | Against |
| --- | --- |
| Renew the token after each delivery | A token for each packet, and it only narrows the window |
| Pass the positions on to the room's standby | The same window, at the pace of those updates |
| Go on from the feed's end | It would lose packets in place of repeating them |

None of those was built.

**Fix.** Her SCTP knows exactly what she has had, and a successor can [repeat packets under their old TSNs](2660-a-skip-releases-a-later-packet.md) if it knows those. Until a call sends a lossy packet, they follow from any one of them and the feed.
Her tokens now say where the next packet will begin, and promise that the rest follow directly. The first lossy packet waits until she has read a token without that promise. The same ends the Go SDK's losses and Firefox's when a whole machine fails.

A successor stops at a packet of over 490 bytes whose sender has since left or been shown, since it might encode that one to another number of fragments. Only `livekit-client` and the Go SDK get the promise, since the others may resume with an old token.

| Her gateway and the owner are killed | Before | After |
| --- | --- | --- |
| Chromium, as an outage of 32 s begins | 65 of 68 packets came twice | None |
| The Go SDK, whose datagrams were dropped for the last 0.5 s | 5 of 99 were lost | None |

That is one run of each. With either build Chromium then joined again, and so did the sender, two of whose packets never arrived.

**What failed.** A first version lost packets in half of the seeds. A token that is made during a leap has no promise, and a second crash then skipped what had never been sent. Such a token now says how far packets have been sent, and another follows as soon as the promise can be made.

**Cost.** A call's first lossy packet at each gateway waits for a token and a round trip, and is dropped if she has no socket then. A release that encodes packets differently must not read the promise.

**Tests.** `TestNoPacketComesTwiceAfterAWholeMachineFailsInALongOutage` and `TestTheGoSDKGetsAPacketThatTheNetworkLostBeforeAWholeMachineFailed` were marked. The seeded test plays the Go SDK with an owner that forgets all at each crash.

## What is left

The bug remains for a call that has been sent a lossy packet, for the other SDKs, and for a rejoin with no resume before it, which has no SCTP to ask. Two marked tests in `open_test.go` have the first.

Lossy packets take TSNs and are in no log, so her cumulative TSN no longer says how many reliable ones she has had. We found three ways round that, and built none.

| Way | Against |
| --- | --- |
| A token ahead of each reliable packet that follows a lossy one | 1 to 2.5 KB and a round trip for each, in just the rooms that are busiest |
| Lossy packets in a range of TSNs of their own, beyond a gap | The gap never closes, so she acknowledges every packet at once. Stacks keep only a few thousand TSNs beyond one |
| Each lossy packet takes a fixed number of TSNs, so that the remainder counts the reliable ones | A burst of lossy packets overruns the same limit |

We went through this once more, and found no fourth way. After both crashes, only the client and the log know anything. The Go SDK tells a server nothing but its cumulative TSN, and a page's SDK has forgotten its numbers by then.
So the place of each reliable packet among the lossy ones must be written before it is sent, to her token or to the log. The first is the table's first row. The second costs a commit for each packet and each recipient, and would stop all packets in the very store outage that the page's case needs.
