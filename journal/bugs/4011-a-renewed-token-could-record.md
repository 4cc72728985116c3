# 4011. A renewed LiveKit token could record any room

**Found by** two models that tested customers' keys.

**Showed as** a participant starting an egress of another room with the token that her gateway had given her for coming back, after her own token had expired and its key had been removed.

**Cause.** The renewed token was a copy of the app's with three grants cleared, under the cluster's own key. `roomRecord` was added later, and nobody added it to that list.

**Fix.** `hello.renewed` builds the token from named parts, and its grants with `access.Joining`. `access.Verify` reduces any renewed token to those grants, which covers the ones that an older gateway gives out during an upgrade.

**Tests.** `TestARenewedTokenHasOnlyAParticipantsGrants` in `livekit/rtc` sets every grant by reflection, so it covers later ones too. It failed before, as did `TestATokenThatAnOlderGatewayRenewedOnlyJoins` in `livekit/access`.

**Cost.** None. A gateway of the last release still honours such a token, until it is upgraded.
