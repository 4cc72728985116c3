# 304. During an upgrade, a repeated join with an expired token ended a wait or panicked the Go client

**Found by** a model that recorded clients' requests. The fix of [58](058-guests-token-expires.md) caused it.

**Showed as** a final `GONE` for a guest whose gateway restarted, with new gateways and workers of 024a566. If she had been removed or replaced, the Go client panicked on a feed that came with no `Attached`.

**Cause.** Such a join travels in a field that older workers ignore, so that they would turn it away. They took it for a resume, and answered as they do those.

**Fix.** A worker's keepalive says that it knows the field. Toward any other the gateway answers `UNAUTHENTICATED` itself, and the client fetches a token, as under 024a566.

**Test.** `TestAnExpiredTokenIsRefusedInPlaceOfAnOlderOwner` failed before. The four scenes on real processes were wrong and are right.

**Cost.** None. Until its worker is upgraded, a room lets such a client in with its fresh token even after a removal, as it did.
