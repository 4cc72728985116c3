# 15. A late copy of a call to the store undid a later one

**Found by** a model that tested the store. Another followed its lead to rooms.

**Showed as** a cordoned worker that was ready again, and an ended room that ran again, when a gateway's link to the leader came back after a few seconds.

**Cause.** A waiting call is sent again through the tunnel, and its first copy stays in the direct link's socket. Appends have an epoch and a position. `Drain` and a `Locate` that creates had nothing.

**Fix.** Each copy of such a call names its sender, its route and its term, and says when it lapses on the shard's clock. The leader drops one from an earlier route or another term, which needs no clock.
It answers one that is read after 500 ms with `FAILURE_EXPIRED`, and a sender that still waits tries again with twice the time.

The report proposed remembering call numbers. That would not cover a gateway that gave up, with the later call made through another; nor a leader that lost the lead and won it back.
A fixed lifetime would have had to be long for slow links, or else starve them. The age is judged when the call is read and not when it is decided, since the queue keeps the order and may be slow.
The review, by a model that did not write it, asked about a sender with no clock yet. It has no leader either, and sends nothing.

**Tests.** `TestALateCopyOfACallDoesNothing` made all three late rooms before. `TestEachCopyOfAChangeSaysItsRouteAndWhenItLapses` covers the sender.
The probes `store/late-call` and `leads/late-create` were wrong, and are right.

**Cost.** About 30 bytes a call, and a map entry for each gateway in a term.

**Left.** A gateway or a leader of 024a566 behaves as before, until it is upgraded. A call that got 504 may still take effect within its copy's lifetime, or when a commit that was in flight ends.
