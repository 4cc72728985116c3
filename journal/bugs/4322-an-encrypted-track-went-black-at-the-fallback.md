# 4322: an encrypted track went black when it changed to VP8

**Found by** a model that tested clients, before scalable VP9 was released.

**Showed as** a frozen picture in Firefox 140 with two peer connections, with "Decryption failed", once a viewer on the Go SDK had made the track change from VP9.

**Cause.** LiveKit's encryption leaves a different number of bytes clear in each codec. Where a frame does not name its codec, the viewer goes by the one that the track was announced in.

**Fix.** An encrypted track that is announced as VP9 is one of VP9 itself, and never changes. LiveKit's SDK makes no backup codec for one either.
We could not leave VP9 out of the list, since a client does not say at its join that it encrypts.

**Test.** `TestAnEncryptedTrackKeepsItsCodec`.

**Cost.** A viewer who cannot play VP9 does not see such a track.
