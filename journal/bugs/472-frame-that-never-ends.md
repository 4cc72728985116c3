# 472. A frame that never ended took a Go viewer's memory

**Found by** a model that tested bad media. 024a566 has it too.

**Showed as** a recorder that grew from 15 to 723 MiB in 100 s, while one camera sent packets with one timestamp and no marker, within its limits.

**Cause.** The Go client bounded how many frames wait, and not their size.

**Fix.** A slot holds 8,192 packets in all, and gives up its oldest frame beyond that. The wait for a frame that can be decoded asks for a keyframe, as before.

**Test.** `TestFramesThatNeverEndAreGivenUp` held 40,960 packets without it.

**Cost.** A frame of more than 8,192 packets is lost. A publisher may send 3,000 at once.
