# 4301. At a crash a murmur took the speaker's slot

**Found by** a model that killed the owner under one distant speaker and three near microphones that held a murmur. Commit 614bbe3f has it.

**Showed as** 160 to 180 ms of her speech missing at 12 of 12 crashes.

**Cause.** A successor reserves each logged talker her slot, but only until anybody audible needs it. The near microphones came first and took all three. She then had to win the contest of 200 ms, and her fetched sound was dropped meanwhile.

**Fix.** For half a second, or until its talker's first packet, a reserved slot is closed to anything below -40 dBov. That was [later narrowed](4540-silent-holders-shut-a-speaker-out.md).

It stays open to a voice. The log does not say whether a slot's last talker was still speaking, so the three reserved may all have been silent for minutes. Somebody who began just before the crash would then lose her first word, which is [bug 4091](4091-sound-at-a-crash.md) again.

That was not enough where five people talk at once. Whoever came back first was heard from then on, which the scenario of bug 4093 counted as a gap in one run of two.
So a logged talker's first packet now takes her slot back, with no contest, unless its holder is 6 dB louder. Slots are also reserved if the time of the crash is not known.

**Tests.** `speaker.TestAReservedSlotIsKeptOnlyFromAMurmurAmongOthers` and `TestTheSameThreeOfFiveTalkersAreHeardInWhateverOrderTheyComeBack` each failed before its fix. The finder's six crashes now lose nothing.

**Left.** If a voice has used her slot meanwhile, the sound that she sent to the failed worker is not played. That takes four people who speak at once.
