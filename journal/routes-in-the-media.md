# Routes in the media

The problem: with no gateway, a client knew one standby and no more. Three crashes in 45 s left 51 of 180 people dark (bug 2244).
For the same reason her media ended at a drain's deadline, and when a slot ran out of indexes in a store outage ([bug 1093](bugs/1093-no-media-for-long.md)).

## The way down

| Option | Verdict |
| --- | --- |
| Name three standbys in advance | Not built. It triples the checks, covers a fixed number of crashes, and helps neither drains nor SSRCs |
| A data channel | Not built. Its DTLS state would have to survive crashes, and may be resumed only once |
| RTCP or STUN | A page can read neither |
| **A packet of track 0 on a talker slot** | Chosen. The gate already sees every frame, and SRTP hides the password. The Go client reads the same packet |

The owner sends the whole route at each tick to whoever has had no session for half a second, and at once when the standby or an SSRC changes. That is about 300 bytes a second, and repairs any loss.
It first took the talker slot that had been quiet for longest, and since [bug 2817](bugs/2817-dark-after-an-outage.md) takes all three. If one is playing, the talker's segment is split around one index. Clients must ask for it, since a released Go client would hand the packet to its application.

A model that tested this dropped the clients' TCP while the gateways lived (bug 2816). Each new owner was given a session, so it posted nothing, and the second crash left them dark.
Clients now confirm each standby by signalling, and the owner also posts to whoever has not done that, has SSRCs to confirm, or still comes through a drain's old owner.
Posting to everybody for a few seconds after each change would have needed no answer, but would put packets on every idle slot in ordinary calls.

## The way up

A new SSRC is used only once the client has confirmed it.

| Option | Verdict |
| --- | --- |
| Switch after a fixed time | Not built. A burst of loss could move all three talker slots to SSRCs that she never heard of, and nothing could tell her afterwards |
| Take a receiver report for the answer | Not built. It cannot show that one packet has arrived, and a browser drops the old SSRC long before its next report |
| **Confirm in an ICE check** | Chosen. The Go client adds an attribute. A page restarts ICE with a digest of the SSRCs in the ufrag |

A flag would not do in place of the digest, because Chromium repeats its checks for ever, and would confirm every later change too.

## What the tests found

The Go client passed three crashes among four workers at once. The browsers' test restarts its three workers, and failed at the second takeover with no standby named.
A worker that has started while no gateway runs has never been linked to, and placement took it for unreachable. That now counts only while some gateway runs.

In a store outage with no gateway, all audio slots changed their SSRCs within 68 s. The longest gap in sound was 94 ms in Chromium and 33 ms in Firefox, in one run on loopback.

**Left.** A browser whose talker slots have all changed SSRC at a crash cannot be told of that. That takes most store nodes restarting, and a crash within 20 s.
Relayed transports, and crashes just after a store outage, were added with bug 2817.

**Tests.** `sdk/js/test/unsignalled.test.ts`, `e2e.TestThreeCrashesWithNoGatewayDarkenNobody`, `placement.TestWithNoGatewayAWorkerThatHasJustStartedStandsBy`, and two seeded tests that were marked as known bugs, each with a mutant.
