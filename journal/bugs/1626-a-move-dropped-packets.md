# 1626. A move drops a LiveKit client's waiting packets (partly open)

**Found by** a model that tested the clients and connectors.

**Showed as** 42 of 600 packets delivered, when their sender was moved half a second after she had sent them.

**Cause.** The gateway had acknowledged them, and they had yet to commit. A move ends her stay in one commit.

**Fix.** The backlog came from [bug 1621](1621-packets-committed-one-at-a-time.md). With that fixed, the finder's script got 600 of 600.

**Still open.** What has not committed at the move is lost: one commit's worth, or more if she sends above her rate. Saving it needs a move in two steps, in which the room waits for her gateway. We did not try that.
`TestAMoveLosesNoPacketThatTheGatewayHasAcknowledged` is expected to fail.

**A second look** weighed taking messages from a stay that has ended. Every client would then get a message whose sender has left, which livekit-client shows as the app server's ([bug 1920](1920-a-leavers-packet-has-no-sender.md)). Nothing was built.
