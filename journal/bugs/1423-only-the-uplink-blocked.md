# 1423. A blocked uplink went unnoticed for 12 s

**Found by** a model that tested the clients behind a firewall.

**Showed as** 12 s in which nobody heard her, though she still heard the others, and was told nothing.

**Cause.** Both clients judged their path by what arrived. They noticed only when the worker stopped sending, after 10 s without consent.

**Fix.** The Go client checks the path when its media has brought no feedback for 600 ms. If checks then go unanswered for 2 s with still no feedback, it asks for a probe as before, and turns to a relay.
That is twice the wait for a silent path, since heavy loss can also cost several checks.

A page sees no feedback and cannot send a check. But the room already lists somebody as away once her media has stopped for 1.5 s. The SDK now turns to a relay if it is itself listed so for 2.5 s, while its connection and its signalling seem sound.
It waits that long because such a list may be from an outage that has just ended.

**A second fix.** That left a gap of 2.6 s in Go. But 25 samples and 1.2 s with no feedback at all are not heavy loss, so after those the checks get only 600 ms. The client now asks for a relay within 1.6 s.
It also sends one more check when the probe's `Route` comes, since a worker that has just woken has dropped the earlier ones.

A browser that only talks took 2.4 s from the worker's last report to know that both ways were lost. It already asks for a probe after 1.2 s, so the second one now follows at 1.5 s, and it knows at 1.8 s.
The new connection comes on top of that, so a loss just after a report can still cost a little over 2 s.

**A third fix,** for browsers. The room's word took 1.5 s by itself, so no shorter wait in the SDK could meet 2 s, and a lone talker's verdict rested on reports that come once a second.
The worker sees within a few packets that her stream has broken off, and only the page knows that it is still sending. So the worker now warns her by signalling, after each half second of silence.
At the second warning, if ten packets have gone out since the first, the page asks for a probe. An answer that still says so shows that only the media's way up is lost.
This replaces both the room's word and the rule of [bug 1627](1627-a-handoff-cancelled-the-turn-to-a-relay.md). We did not keep a checked relay path ready: that would cost every call a second connection, and the time went into the verdict.

| Gap in her sound on loopback, in ms | Chromium | Firefox |
| --- | --- | --- |
| Her uplink alone is blocked | 1,210 | 1,540 |
| She is the lone talker, and loses both ways | 1,130 | Not run |

Somebody who only watches loses nothing until the worker stops sending. A still screen with no sound may be warned once a second, for nothing.

**Tests.** `TestATalkerWhoseUplinkAloneIsBlockedTurnsToARelay`, and "a browser that still hears its worker, but is not heard, moves to TCP", which took 12.2 s without the fix.

**Cost.** A Go client that loses most of its packets for 2 s, or all of them for 1.2 s, may turn to TCP, where it stays.
