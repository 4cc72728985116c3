# 4540. Slots that waited for their talkers shut a lone speaker out

**Found by** a model that tested the fixes of [bug 4090](4090-the-start-of-every-phrase-was-lost.md) and [bug 4301](4301-a-murmur-took-the-speakers-slot-at-a-crash.md), which had caused these. Neither was released.

**Showed as** 200 to 760 ms missing from a speaker who began just after three others had said "yes" (4540), and 400 ms from a soft voice that began at a crash (4542). In both cases nobody else was speaking.

**Cause.** A holder in a pause kept her slot against anybody who was not louder, and every normal end of speech looks like a pause. A reserved slot was closed to anything below -40 dBov, however long its talker had been silent.

**Fix.** One rule replaces both. A slot that waits for its talker is closed only to a murmur, and only while some other holder is sounding. A voice, or whoever is alone, takes it with the first packet.

**Tests.** `speaker.TestThreeWhoHaveFallenSilentShutNobodyOut` and `TestAReservedSlotIsKeptOnlyFromAMurmurAmongOthers` failed before. At first the test of 4090 lost its case of three softer voices. It is back: while both other holders speak, a pausing one also keeps her slot from a voice that is 10 dB softer.

That alone brought part of 4301 back (4545), at 4 to 6 crashes of 6: the murmur with no slot was often the first to reach the successor, and so seemed alone.
So a slot is also closed to a lone murmur if the log shows that its talker had been sending for a second without a pause. She is then only a round trip away.

**Cost.** A talker who had only just begun has no such claim. If a murmur uses her slot, she takes it back with her first packet, and loses what she had sent to the failed worker.
