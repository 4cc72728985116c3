# 1626. A move drops a LiveKit client's waiting packets

**Found by** a model that tested the clients and connectors.

**Showed as** 42 of 600 packets delivered, when their sender was moved half a second after she had sent them.

**Cause.** The gateway had acknowledged them, and they had yet to commit. A move ends her stay in one commit.

**Fix.** The backlog came from [bug 1621](1621-packets-committed-one-at-a-time.md). With that fixed, the finder's script got 600 of 600.

**The rest.** What had not committed at the move was still lost. So the owner now holds a move back before it logs anything, and asks each mover's gateway to flush.
That stops acknowledging her packets once she pauses, or after 500 ms, commits the others without pacing, and answers. The owner waits 2 s at most, and a gateway that sees no move goes on after 3 s.
The log is unchanged, so a handoff in between costs nothing: the move is asked for again.

**Weighed.** Taking messages from a stay that has ended would give every client a message whose sender has left. Marking her in the log and leaving later would let a rejoin come between, and undo an acknowledged move.

**Tests.** `TestAMoveLosesNoPacketThatTheGatewayHasAcknowledged`, `TestAMoveWaitsForTheMoversGatewayButNotForEver`, and 300 packets in `TestAClientFollowsAMoveByJoiningAgain`.

**Cost.** A move of a LiveKit client takes about 50 ms longer. What she sends after the flush is never acknowledged, and her SDK drops it as she joins the other room.
