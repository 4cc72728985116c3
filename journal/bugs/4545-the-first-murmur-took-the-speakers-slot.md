# 4545. The first murmur to reach a successor took the speaker's slot

**Found by** a rerun of the script of [bug 4301](4301-a-murmur-took-the-speakers-slot-at-a-crash.md), and by a model that tested the fix of [bug 4542](4542-a-soft-voice-at-a-crash.md), which had caused it. It was never released.

**Showed as** 40 to 220 ms of her speech missing at most crashes.

**Cause.** A murmur that came before everybody else seemed to be a lone soft voice, and took the first reserved slot. We had guessed that this would happen at one crash in nine, and had eased the test to allow it.

**Fix.** A slot is closed even to a lone murmur if the log shows that its talker had been sending for a second without a pause. The script then lost nothing in six crashes.

**Test.** `speaker.TestAReservedSlotIsKeptOnlyFromAMurmurAmongOthers` has that case again.

**Cost.** A talker who had only just begun has no such claim, and can lose what she had sent to the failed worker.
