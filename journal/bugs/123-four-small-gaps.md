# 123. An expired token came back in, a slow reload was refused, and two smaller gaps

**Found by** a model that tested the room's rules on real processes. It found the last by reading.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A guest who had been admitted on one page, and had left, got in on another with an expired token | The log forgot only the secret that had joined ([58](058-guests-token-expires.md)) | Having waited counts only until the identity has got in. Nor is an expired token's refusal logged |
| A reload got `GONE`, when its second dial took 2 s | Its age was taken off the time of acceptance, so the dial counted twice | The gateway passes that doubt on, and within it the answer is `REJOIN` |
| A lossy message reached a hidden participant | The check of [31](031-hidden-found-and-loose-claims.md) was only on logged messages | It is dropped |
| 404 for the removal of somebody who had come back after an earlier one, and left over 1,024 departures ago | Her token's `iat` was forgotten, so she seemed barred already | Only somebody who was put out can be |

**Tests,** in that order, each of which fails without its fix: `TestAnExpiredTokenThatWaitedLetsNobodyBackIn`, `TestAReloadThatOnlySeemsOlderIsAskedToJoinAgain`,
`TestALossyMessageDoesNotReachAHiddenParticipant` and `TestSomebodyWhoCameBackAfterARemovalCanBeRemovedLongAfterSheLeft`.

**Cost.** One round trip for such a reload. Measuring the age to the start of the dial would have saved it, but a delay on the way would then make a join look younger.
