# 3223. An overtaken report kept a relayed client on her old connection

**Found by** a model that repeated `sdk/js/test/unsignalled.test.ts` on idle cores. Once, a Firefox behind a relay lost 1,013 ms of sound when a slot changed its SSRC, against a limit of 1,000. The 3,387 ms of [bug 3220](3220-a-test-counted-its-own-listening.md) looks the same.

**Cause.** With no gateway she confirms SSRCs by restarting ICE on a new connection, and that check lets a nomination move her. A report that she had sent on the old connection could arrive after the check.
It then moved her back, or made the worker refuse the nomination. Firefox had left the old connection, and heard nothing until its next report, which a listener sends only every few seconds.

We found this race by reading, and a test shows it. We have no trace of the two runs, so it is only the likely cause of those.

**Fix.** For half a second after such a check, media from the connection that she had before is still forwarded, but says nothing of where she is. A client that stays on the old connection draws her media back after that.

**Test.** `TestAReportThatAnICERestartOvertookKeepsNobodyOnHerOldConnection`.

**Left.** A check that confirms SSRCs which have just been outdated moves nobody, and could give a like gap. We did not see that happen.
