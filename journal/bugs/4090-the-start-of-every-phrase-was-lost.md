# 4090. A speaker lost the start of every phrase

**Found by** a model that listened to real browsers and to the Go client, with no fault.

**Showed as** 160 to 180 ms missing from each of her words, while three other microphones held a murmur that was 28 dB quieter.

**Cause.** The selector took a holder who had sent nothing for 100 ms for gone. Since the SDK asks for DTX, Opus stops sending 200 ms into any pause. So a murmur took her slot, and as that was above -50 dBov, she then had to win the contest of 200 ms.

**Fix.** There are two rules, and the test needs each.

- A holder whose last packet was 10 dB below her peak is pausing, and keeps that peak for the usual 600 to 1,200 ms. One who is cut off in mid-sound still yields after 100 ms.
- A voice that is 20 dB above a holder of under -40 dBov takes the slot with its first packet. That covers longer pauses.

The first rule was [later narrowed](4540-silent-holders-shut-a-speaker-out.md) to murmurs. The second was proposed for holders of any loudness. That would let a cough replace somebody who speaks at a usual level, so it has the limit.

**Test.** `speaker.TestAPauseWithNoPacketsCostsNoPartOfTheNextWord` clipped 1 to 3 s of her 20 s before.

**Cost.** When all three slots are taken, a loud click can now replace a talker of -50 to -40 dBov for about a second.
