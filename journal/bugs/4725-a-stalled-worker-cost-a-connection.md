# 4725. A stalled worker's word on the store cost a client her call

**Found by** `e2e.TestRoomOutlivesAMajorityOfDisks`, once, on an overloaded machine. It passed 90 times in a row after that.

**Showed as** a client that ended with "joining again takes a fresh token", after most of the store and her room's owner had been lost together.

**Cause.** The other worker missed the store over 300 ms later than the gateway, which so took itself to be cut off for 20 ms, and closed the connections that no worker served. A new era takes back without a fresh token only those whose connection has held.
A pause of that worker across the fault gave the same log and the same end in one run of three. A pause of the gateway, our first guess, did not.

**Fix.** In the first half second of that verdict, somebody whose owner is dead is only advised to move.

**Test.** `gateway.TestAWorkersLateWordOnTheStoreCostsNoConnection`.

**Cost.** A client that takes no advice leaves a gateway that is really cut off half a second later, if her owner has died too.

**Left.** A longer stall, or an owner that is only silent, still closes her connection. To spare those too would slow the recovery from a partition. An app that can refresh its tokens loses nothing.
