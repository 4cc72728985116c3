# 1108. Silence at a constant bitrate counted as speech

**Found by** a model that tested WHIP.

**Showed as** a player that never heard one encoder's tone while another sent silence with `-vbr off`.

**Cause.** An encoder states no audio level, so we guess one from the payload's size. A constant bitrate fills silence up to the full size.

**Fix.** The guess leaves out Opus's padding, and zero bytes.

**Cost.** One pass over the payload, for senders that state no level.

**Test.** `TestSilenceAtAConstantBitrateKeepsNobodyFromBeingHeard` failed before.
