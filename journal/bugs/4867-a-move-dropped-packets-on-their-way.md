# 4867. A move dropped the reliable packets that were on their way to a LiveKit client

**Found by** a model whose app sent 12 KB of instructions, awaited the answer, and then moved everybody.

**Showed as** 20 of 20 such packets never arriving, at a round trip of 80 ms.

**Cause.** A move waited for the packets that she had sent, and not for those that she was owed. Her path ends with her session.

**Fix.** A gateway answers the owner's flush only once she has acknowledged all that came before it, and her SDK has had time to hand that over. One mover's flush may commit packets for another, so if the log has grown meanwhile, the owner asks several movers' gateways once more.

**Tests.** `rtc.TestAMoveIsHeldUpUntilSheHasThePacketsThatCameBeforeIt` and `seeded.TestAMoveWaitsUntilOneMoversLastPacketHasReachedAnother`. In the finder's case 10 of 10 packets arrived.

**Cost.** A move that closely follows a packet takes a round trip longer, and half a second more with a native SDK.

**Left.** The owner waits for 2 s at most, so that one bad link cannot hold a room up. What has not reached her by then is lost, and `TestAMoveThatCannotWaitLosesNoPacketThatSheIsOwed` is marked.
Her next gateway could fetch the rest from the old room, but the ids of its senders mean other people in the new one.
