# 4866. A move missed a LiveKit client that was still connecting

**Found by** a model that moved each person as soon as a webhook told of her arrival.

**Showed as** a move that was answered with `moved: 1`, after which `rtc-node` returned to the old room or lost its call. Chromium and the Go SDK were in no room for 10 to 17 s.

**Cause.** The SDKs ignore a leave until their first peer connection is up, and the move had ended the session that it needed. They sat out their timeouts. The Rust SDK then tried again with the token that it had begun with, and not the one that leads to the other room.

**Fix.** A gateway answers an owner's flush only once its client has connected. The owner now asks the gateways of people with no keys too, and does so first, since a flush stops everybody's packets. Somebody who has not connected when the move is 4 s old stays, and is counted so.

**What we rejected.** The old room could hand the waiting transfer token to her next join. But an app's token says nothing of her last session, so that would also redirect a reload.

**Tests.** `seeded.TestAMoveWaitsForAClientThatIsConnectingOrElseLeavesHer` and `rtc.TestAMoveIsHeldUpUntilTheClientHasConnected`. In the finder's case all 9 people arrived within 1.5 s at a round trip of 80 ms, and all 10 within 3.2 s at 400 ms.

**Cost.** One person who cannot connect holds a move up for 4 s. A client that takes longer is left, where Chromium and the Go SDK used to follow late. Showing or hiding somebody waits in the same way, but then goes ahead.
