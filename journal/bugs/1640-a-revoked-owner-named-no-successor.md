# 1640. An owner that the store revoked named no successor

**Found by** a model that tested the operator's tools and placement.

**Showed as** rooms that stayed silent until a partition healed, in three runs of three. Both gateways and one zone's workers had lost the store, and a worker of the other zone then stood still for 1.2 s. With 9f26f971 the gap was 1.3 s.

**Cause.** Since 81a2a815 the store replaces a worker that falls silent apart from such a partition, so that part is a regression. It met an older mistake.
An owner that heard of its successor from that successor passed the claim on to its gateways. One that heard it from the store only detached them, and they could not ask the store.

**Fix.** Both kinds of news now set the claim that a detach carries. The worker keeps that claim for as long as it remembers the epoch, and gives it to any gateway that asks for the old epoch later.

**What failed.** The first half alone left out a gateway that had no session in the room at that moment. The test's second case shows that.

**Test.** `TestGatewaysThatAreCutOffLearnOfASuccessorFromTheOwnerThatTheStoreRevoked` in `internal/seeded`. Without the fix, both of its cases heard nothing for 7 s.

**Cost.** A worker keeps one claim for an hour for each room that it has lost or handed over. No message or format changed.
