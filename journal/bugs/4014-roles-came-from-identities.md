# 4014. An identity's prefix made anybody unbilled, or the recorder

**Found by** a model that tested what one customer can do to others and to the operator.

**Showed as** two people under `livekit.receiver.` who passed 1 MB and were billed nothing, and a participant under `lantern.recorder:` who was in no list and put the recorder out.

**Cause.** Rooms tell those roles by the identity, which a caller chooses. Only some ways in refused one of the two prefixes. A client with a WebSocket could also set `gateway_dtls`, `receives_for` and `job` in its transport, so trusting those instead would not have been enough.

**Fix.** `client.checkRole` decides where every join passes. Only a gateway's own join may set those fields, and no new transport can add them. A second connection's identity needs `receives_for`. A recorder's needs the claim `lantern_recorder`, under one of the cluster's own keys. Until an upgrade is finished, a hidden token under such a key passes without the claim, as an older recorder's must.

The dispatch of bots keeps its check of the identity, since it gives the job a clear reason at once.

**What failed.** The rule for new transports first refused any that had `gateway_dtls`, on the belief that only a reconnection reaches it. A gateway's extension of its client's transport does too, so every LiveKit call ended at its first offer, until another model ran one. The rule now compares with the transport that is held, and `TestAGatewaysClientExtendsItsTransport` guards it.

**Tests.** `TestOnlyAGatewayJoinsAsASecondConnectionOrABot` and `TestOnlyARecordersOwnTokenJoinsAsOne` in `gateway`, and `TestANewTransportGivesNobodyAGatewaysRole` in `room`, all failed before.

**Cost.** A recorder's join verifies its token twice.
