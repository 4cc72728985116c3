# 2212. Tiles stayed blank, or showed somebody else, once slots were used again

**Found by** a model that paged through 40 cameras, and looked at the pictures. The counts of packets and frames were healthy.

**Cause.** A slot kept its SSRC from track to track. Chromium does not attach a receiver again when a section gets the SSRC that it last had. Firefox goes on routing an SSRC to the section that last had it.

**Fix.** The gateway asks the owner for a fresh SSRC before it uses a slot again, and only when a track is waiting. That is an ordinary rotation, so P4 needs no new rule.
An epoch has about 1,850 for each client. One that uses them up joins again.

**Tests.** `TestNoSSRCIsAnnouncedForASecondTrack` and `TestAClientWithNoSSRCLeftJoinsAgain`. In both browsers, none of seven pages had a wrong tile, against two or three before.

**What failed.** The first fix asked only while the Route awaited no confirmation. No Route follows a confirmation, so it asked once, and later pages were never subscribed. The test's owner had left that flag out, and only the browsers showed it.
