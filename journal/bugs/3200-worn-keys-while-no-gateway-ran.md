# 3200. A crash found keys worn out while no gateway ran

**Found by** the full audit, with seed 3316230684 at dedb63e4†. **The audit's mistake is fixed. The limit behind it is open.**

**Showed as** 8 `P6 recovery`: gaps of 2.1 to 2.9 s in two rooms, after the second of two workers was paused while every gateway was dead.

**Wrong guess.** It was the second failure in a row, so we suspected that clients had not learned of their next standby from the media. But one of the two rooms had not moved at the first failure.

**Cause,** from the servers' logs. In both rooms the successor had a path within 2 ms to the recent joiners, and none to those who had been there from the start. Most store nodes had restarted four minutes before,
and this claim was exactly the 16th since each room's epoch had leapt. That is where [keys wear out](460-worn-keys-in-the-audit.md), as in [3042](3042-worn-keys-make-a-phone-rejoin.md).
New keys begin with a `Reconnect`, which is a logged request, so those people waited for a gateway. Each of the 8 gaps had one of them at one end.
The seeded simulation shows the same: media returns with no signalling at a crash after 14 drains (`TestTheLastCrashThatKeysOutlastNeedsNoGateway`), and not after 15 (`TestACrashThatFindsKeysWornOutNeedsNoGateway`, marked).

**The audit's mistake.** Its rule was already that a gap which needs new keys counts from the gateways' return. But it recognised one only by a handshake *inside* the gap. The run had 63 such handshakes, and the gaps around them passed.
These 8 ended before the handshake, as a gap does when its viewer leaves or its stream stops being due. So a shorter part of the same wait was judged more harshly than the whole.

Somebody now counts as without keys from the claim until her next handshake, and only if the limits allowed that claim to drop them and her route says that it did. A needless handshake, which used to excuse its gap, no longer does.
`TestSomebodyNeedsAGatewayFromTheLossOfHerKeysUntilHerHandshake` has the cases. The run's record was not kept, so it has not been judged again.

That excuse had earlier been widened from 2 s to 4 s after the gateways' return, in 1d6b4197†.

**The limit.** It takes a restart of most store nodes, 15 moves of one call, and then a crash while no gateway is reachable. We weighed these and built none:

| Option | Against it |
| --- | --- |
| More moves for each restart | The ranges of SSRCs are a stored format, and there are only 2^20. Any number only moves the limit |
| New keys ahead of need, while gateways run | A new transport interrupts media for several round trips. Everybody would get that gap on a healthy worker, to spare a few a longer one |
| A handshake over the standby's pair | The request must be logged, and the client must learn the successor's fingerprint. That is signalling over the media port, in both clients |
| The successor keeps worn keys with no range, and asks for new ones meanwhile | It looks the best, since most crashes change no SSRC. But a slot that has not changed SSRC since the restart must then stay silent, as a lost owner may have used its next blocks, and a count of claims past the last range no longer shows which those are. That changes the proof of P4 and the log's rules, so it needs a cluster version and an outside check first |
