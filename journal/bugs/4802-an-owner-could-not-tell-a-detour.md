# 4802. An owner could not tell a browser's detour from its direct pair

**Found by** a new test for [bug 4132](4132-a-standbys-stop-cut-its-detours.md), which failed with its fix in place.

**Cause.** A standby marks a check that it passes on with an attribute behind the integrity. The STUN library drops such attributes, as RFC 8489 asks, so the owner never saw the mark.
Both pairs then had the same rank, and the one that answered later won, which is usually the detour. The browsers' own ranking of the two seems to have hidden that, and no user reported it.

**Fix.** The owner reads the mark from the datagram itself.

**Cost.** None. A standby of the last release sends the same mark, with no address in it.

**Test.** `ice.TestAnOwnerPrefersTheDirectPairToADetourThatAnswersLater`.
