# 471. One participant held every talker slot

**Found by** a model that tested bad media. 024a566 has it too.

**Showed as** 0 of a talker's 500 frames heard, while somebody else sent padding at level 0 on three microphones.

**Cause.** A level is its sender's word, nothing beats the highest by 6 dB, and the selector knew tracks but not whose they are.

**Fix.** Somebody who speaks takes a slot at once from a participant who has all three, and keeps it against her while speaking.

**Rejected.** One slot for each participant. A bridge that brings in several voices would lose two of them in a room where nobody else talks.

**Test.** `TestOneParticipantsMicrophonesLeaveASlotToAnybodyWhoSpeaks` failed without it.

**Cost.** One store for each packet of a holder, and a few comparisons for an audible one of anybody else.

**Limit.** Two participants can still hold all three between them, as three people who shout can. A moderator sees who they are, and can mute them.
