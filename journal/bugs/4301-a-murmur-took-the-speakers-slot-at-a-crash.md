# 4301. At a crash a murmur took the speaker's slot

**Found by** a model that killed the owner under one distant speaker and three near microphones that held a murmur. Commit 614bbe3f has it.

**Showed as** 160 to 180 ms of her speech missing at 12 of 12 crashes.

**Cause.** A successor reserves each logged talker her slot, but only until anybody audible needs it. The near microphones came first and took all three. She then had to win the contest of 200 ms, and her fetched sound was dropped meanwhile.

**Fix.** For half a second, or until its talker's first packet, a reserved slot is closed to anything below -40 dBov.

It stays open to a voice. The log does not say whether a slot's last talker was still speaking, so the three reserved may all have been silent for minutes. Somebody who began just before the crash would then lose her first word, which is [bug 4091](4091-sound-at-a-crash.md) again.

**Test.** `speaker.TestAReservedSlotWaitsForItsTalkerUnlessAVoiceNeedsIt` failed before. The finder's six crashes now lose nothing.

**Left.** When more than three people speak above -40 dBov at once, a crash can still change which three are heard, and the loudest may need 200 ms to get back. To mend that, the log would have to hold who is speaking, and how loudly.
