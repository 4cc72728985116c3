# 4132. A standby's planned stop cut its detours, and Chromium with no NAT was unheard on one

**Found by** a model that tested pictures and sound with real browsers.

## The stop

**Showed as** 0.5 to 1.4 s with no media for somebody on a detour, when that standby got SIGTERM.

**Cause.** The worker did not wait for its detours, and clients left one only when it had failed.

**Fix.** A stopping worker waits until its detours have carried no media for 1.5 s, and for 10 s at most. A client on a detour moves to the first standby whenever the standbys change, and keeps its old way until the new one answers.

**What failed.** The Go client at first left only a standby that its route no longer named. But with three workers the one that stops stays on as the second, for want of another. It now ranks its ways: direct, the first standby, the second, and any former one.

**Cost.** Such a worker stops about 1.5 s later, and up to 10 s later with clients of the last release, which do not move. A browser on a detour restarts ICE at each change of its standbys.

**Left.** Somebody who can reach only the standby that stops has nowhere to go.

**Tests.** `e2e.TestAStandbyStopsOnlyOnceItsDetoursHaveBeenLeft`, `client.TestAClientOnADetourMovesToANewFirstStandbyAtOnce`, and "leaves a standby that is about to stop" in `sdk/js/test/detour.test.ts`, whose gaps in sound were 24 to 56 ms.

## No NAT

**Showed as** 2.5 s in which Chromium was not heard, against 1.1 s behind a NAT.

**Cause.** The owner's answer named the standby's socket as the browser's address. Chromium took that for a NAT's, ranked the new pair below its dead direct one, and kept to that until it timed out.

**Fix.** The standby appends the client's address to each check that it passes on, and the owner answers with that. Writing this uncovered [bug 4802](4802-an-owner-could-not-tell-a-detour.md).

**Test.** `ice.TestACheckOnADetourIsAnsweredWithTheClientsOwnAddress`. No browser test has it, since their link is a NAT.
