# What the simulation and the audit found once they had standbys

Only the stream that was taken for a replay is a bug of a released version. The others came with standbys.

## A standby that had stalled sent media when it woke

A standby was paused between its claim and its takeover, and the room went on to a third worker. When it woke it nominated its old pairs. It knew that it was late, and waited to hear from each client.
But a client answers an old owner's nomination, though it does not follow it, and that answer counted. `TestAStandbyThatStallsBeforeItsTakeoverSendsNoMedia` found it.

**Our first fix was worse than the bug** (commit fa56d60a). A late owner ignored answers, and waited for media or a check. We assumed that one of those always follows at once, and every simulated client did send a report twice a second.
`make audit HOSTS=1` then showed listeners without sound for up to 6.1 s. After a store outage a nomination waits for the client's resume, so it is nearly always late, and a Go client that only listens sends nothing for 5 s.

Now an answer counts unless the owner is late *and* has no store (commit 3bc9507a). One that has the store would have been told of its successor within that round trip.
`TestSomebodyWhoOnlyListensHasMediaAtOnceFromALateOwner` failed before the fix.

## A talker slot's timestamps went back

We had [moved all probes out of a takeover's first flight](../after-the-claim.md). One random schedule in 1,000 then broke P5, by 34 ticks. An owner that was cut off from the store went on sending one talker in a slot,
and its successor began with another. No gateway had told the client of the new epoch, so it played both. The probes had been what shut the old owner out.
The three talker slots are probed at once again. A video slot has the same publisher under both owners, who sends to only one of them.

## A publisher who was nominated late stayed unseen

Another of those 1,000 schedules broke P6. A publisher missed its nomination for three seconds. A request for a keyframe reached it first, so the keyframe went to the old owner.
The successor had by then slowed to one request in about two seconds. It now asks afresh when the nomination is answered.

## Two clients that heard nothing had a healthy worker failed

One schedule in 1,500 drained a room to a fresh worker while two of its three people received no datagrams. They answered no nomination, so the worker took it that they could not reach it, and the store failed it.
Their own checks were arriving all along, which for a client without a standby has always counted as reaching the worker. It now counts for both kinds.

## Media under keys that the client never finished

The audit could not open 53 packets. An owner had committed a client's keys, and was paused before the last flight of the handshake. The client had checked its standby already, so that nominated it and sent media.
Nothing was played, and the client made a new transport as it always had. Clients now check a standby only once they have keys (commit 182dc738).

## A stream that began just before a drain was taken for a replay

This one is in the released version. The audit saw a publisher lose its transport after a drain and a crash 100 ms apart, which cost its viewers 1.5 s.
The handoff state named the new stream, but not when its timestamps were due. The successor logged it at once, with a time of zero, and would have put that right half a second later.
The next owner then refused live packets by that false prediction.

We could have kept such a stream out of the log until a packet had come. But a stream that falls silent would then never be logged. The handoff state now has the time (commit 728622d1),
and `TestAStreamThatBeginsJustBeforeADrainIsLoggedWithItsTime` failed before that. A drain from a worker of the released version still lacks it.

## Two faults of the judge

- Its check of routes did not know the [limit](../../docs/limits.md) of 15 moves after most store nodes have restarted, though its check of handshakes did. A run that reached the limit had 354 false findings.
- Our first rule for a takeover without gateways wanted half of the *people* back. One talker without a standby gives everybody in the room a gap, so it now counts streams between clients that have one.
