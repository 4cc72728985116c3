# 2514, 2515. Two costs of a gateway's crash (2515 is open)

**Found by** a model that tried to break [moving calls](../moving-calls.md) with Chromium.

**2514 showed as** a wait of 10 s for all of a client's later packets, once a crash had lost one of hers. The successor waited as long for the missing number as after any resume.
SDKs repeat what they have at once, so after a crash that wait is now 2 s for each peer connection. The test is `TestAPacketThatACrashHasLostHoldsLaterOnesUpOnlyBriefly`.

**2515 shows as** a rejoin, for 6 of 9 people whose gateway was killed while they were publishing or subscribing without pause. livekit-client fails just after it begins its ICE restart.
By reading, it applies its last answer to the offer that is still open, and that lacks the new sections. It does so before a successor could send the right one, so we know of no fix in the server, and tried none.
A gateway that stops now waits up to a second for an offer that it has asked for. There is no test, since it needs that client and a race.
