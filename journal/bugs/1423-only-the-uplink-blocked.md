# 1423. A blocked uplink went unnoticed for 12 s

**Found by** a model that tested the clients behind a firewall.

**Showed as** 12 s in which nobody heard her, though she still heard the others, and was told nothing.

**Cause.** Both clients judged their path by what arrived. They noticed only when the worker stopped sending, after 10 s without consent.

**Fix.** The Go client checks the path when its media has brought no feedback for 600 ms. If checks then go unanswered for 2 s with still no feedback, it asks for a probe as before, and turns to a relay.
That is twice the wait for a silent path, since heavy loss can also cost several checks.

A page sees no feedback and cannot send a check. But the room already lists somebody as away once her media has stopped for 1.5 s. The SDK now turns to a relay if it is itself listed so for 2.5 s, while its connection and its signalling seem sound.
It waits that long because such a list may be from an outage that has just ended.

**Left.** The gap was 2.6 s in Go, where a marked test asks for 2 s. By its waits, a browser takes about 5 s. Somebody who only watches loses nothing until the worker stops sending.

**Tests.** `TestATalkerWhoseUplinkAloneIsBlockedTurnsToARelay`, and "a browser that still hears its worker, but is not heard, moves to TCP", which took 12.2 s without the fix.

**Cost.** A Go client that loses most of its packets for 2 s may turn to TCP, where it stays.
