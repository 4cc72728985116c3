# 261. A gateway that stayed behind closed no dead connection

**Found by** a model that read the gateway.

**Showed as** a connection that said nothing, and was kept for as long as input waited over 50 ms. Its participant stayed in the room, and a stranger's socket stayed open.

**Cause.** The sweep was skipped while the gateway was behind, so that input which waited for its turn did not count as silence.

**Fix.** Each timeout is longer by the wait of the oldest input. The queue is served in order, so nobody's has waited longer.

**Test.** `TestAGatewayThatStaysBehindStillClosesDeadConnections` failed before. An older test kept a client silent for a minute behind a delay of a second, and so required the bug. Its delay is now that minute.

**Cost.** None.
