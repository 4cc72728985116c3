# 752. A removal and a mute depended on a LiveKit client's gateway

**Found by** an outside check.

**Showed as** somebody who still heard the room 9 s after her removal, while her gateway was paused, and somebody whose microphone was open again after a moderator's mute and a gateway's upgrade.

**Cause.** Only the call tied a second peer connection to its participant. And the room carried a mute over only for somebody who might have missed it, whereas the Go SDK forgets one that it was told of.

**Fix.** Both are now the room's rules. A transport names whom it `receives_for`, and the owner clears its slots or ends its stay with hers. A mute is always carried over from a stay whose DTLS ended in a gateway.

**Tests.** `TestASecondConnectionFollowsItsParticipantWithoutItsGateway`, which has a mutant, and `TestAModeratorsMuteOutlastsAGatewayDTLSSession`.
