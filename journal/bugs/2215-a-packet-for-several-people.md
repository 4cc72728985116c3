# 2215 to 2217. Small differences from LiveKit's server

**Found by** models that ran the same apps on both servers.

| Bug | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 2215 | Of 300 lossy packets for six people, the last three got 14 | Each recipient got a message of her own, and each counted against the sender's rate | A message has a list. A reliable one names identities, which the room looks up as it decides, so it also follows somebody who joins again | `TestAMessageReachesEachOfItsRecipientsAndNobodyElse`, `TestALossyMessageForSeveralCountsOnce` |
| 2216 | An agent's transcript of somebody arrived as its own words | The sender was always the room's word | A token of the kind `agent` may name a speaker. Gateways take that field from no other client | `TestOnlyAnAgentSpeaksForSomebody` |
| 2216 | A second `CreateRoom` cut the timeout from an hour to 300 s | The default was applied to a room that had one | It is read first | A step of `TestTheServerSDKSignsTokensManagesARoomAndVerifiesWebhooks` |
| 2217 | `participant_left` had no summary | Only lantern's own events had the field `lantern` | A leave has it too, also at a meeting's end | `TestEachLeaveHasItsOwnSummary` |
