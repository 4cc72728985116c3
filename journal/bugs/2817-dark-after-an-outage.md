# 2817. With no gateway, a crash just after a store outage darkened people

**Found by** a model that played triples of faults. Relayed clients had a like gap: they got no [routes in the media](../routes-in-the-media.md), so their media ended when a block of indexes ran out in an outage.

**Cause.** In an outage an owner tells its clients of things that the log cannot take: fresh SSRCs, and how far the transport-wide sequence has come. A successor learnt both from each client's resume, and sent nothing before it. With no gateway there is no resume.

The wait also leaked. It ended as soon as the owner had built a route for her, whether or not anybody could carry it.

## Learning what she knows

| Option | Verdict |
| --- | --- |
| Go on from the log after a wait | No. After a minute of outage she has left those SSRCs, and the sequence steps back half of the time |
| Jump the sequence by 32,767 | No. That covers only 16 s of a gallery |
| The old owner tells its standby | No. A standby cannot tell a dead owner from a cut link, so its copy may be stale. It would also add traffic to every outage |
| **Ask her in the media** | Chosen. After half a second with no resume, every slot reserves a fresh SSRC and stays silent. She confirms them by ICE, and names her sequence in the same message |

The Go client reads the SSRCs in the nomination, and is back in a round trip. A browser, and any client behind a relay, needs a route on an SSRC that it still listens on.

## Reaching her

| Option | Verdict |
| --- | --- |
| A slot for routes alone | No. It costs everybody a receiver, a block in the log and a probe at each crash |
| Never move the third talker slot in an outage | No. Every long outage would lose a talker, for the sake of a triple fault |
| Name a new SSRC with a MID | No. Chromium would play the route as sound |
| **Send on all three slots, and have the client listen one SSRC back** | Chosen |

A slot changes its SSRC once in an outage, since an unlogged SSRC has all its indexes. So the log has the slot that changed last either as it is or as it was before. In the first case it has the other two as well.
The Go client keeps each previous SSRC for routes. A page has one receiver for a slot, so it steps that one slot back after 1.2 s with neither frames nor routes. If the owner was only out of reach, its next route, on the other two slots, undoes that.
Once a successor has reached it there, it remembers that SSRC, since a lost confirmation or a second crash needs it again.

These packets have no transport-wide number, since the right one is not yet known, and two of the three are likely to be dropped.

## Behind a relay

A relay passes every check on, so the Go client needed nothing new. A browser restarts ICE with the same suffix as toward a controlling worker, which then answers as ICE-lite.
Firefox then left its old connection at once, while the worker waited for SRTCP from the new one. A listener sends that only every few seconds, so two of four runs had a gap of 2.5 to 4.4 s.
The check that confirms awaited SSRCs cannot be an old one, so it now lets a nomination move her for 5 s, as a resume does for LiveKit's clients (`TestAnICERestartThatConfirmsSSRCsMovesARelayedClientOnce`).
A browser that can read no frames would play a route as sound, and no longer asks for them.

**Left.** With no gateway, a new leader's guard holds the verdict back for 3 s after the outage, so people are then back after about 4 s. If the old leader goes on, it is 1.2 to 1.4 s.

**Tests.** `seeded.TestACrashAtTheEndOfAnOutageNeedsNoGateway`, with three mutants, and `e2e.TestACrashInAStoreOutageNeedsNoGateway`, direct and relayed. `sdk/js/test/unsignalled.test.ts` has both browsers, each direct and relayed, through 80 s of outage and a crash at its end.
