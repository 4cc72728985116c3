# 4741, 4742. Two more ways in which the Go SDK lost packets at a gateway's crash

**Found by** a model that tried to break the fixes of [bug 2660](2660-a-skip-releases-a-later-packet.md) and [bug 4522](4522-packets-come-twice-if-the-worker-crashes-too.md).

| | Showed as | Cause | Fix |
| --- | --- | --- | --- |
| 4741 | 1 to 5 packets were missing in 5 rounds of 6, when her gateway was killed within 40 ms of a drain's start | The next owner knew nothing of her last datagram | A drain hands that over |
| 4742 | With no lossy packets, up to 9 were missing if the owner was gone too, and a sender was hidden or had reloaded | A successor worked out no place beyond a packet whose sender was not listed | Somebody who is hidden throughout has the same name in every gateway's packets. A leaver's name matters only if the packet could take a second fragment |

The finder's three cases then lost nothing, in one run of each.

**Tests.** `seeded.TestADrainHandsOverHowFarHerMessagesHaveCome` and `rtc.TestTheGoSDKGetsAHiddenSendersPacketAfterAWholeMachineHasFailed` failed before.

**Cost.** About 40 bytes in a drain's handoff state for each of LiveKit's clients. The last release ignores them.

**Left.** A leaver's packet of over 490 bytes still ends the working out, if the owner has crashed too.
