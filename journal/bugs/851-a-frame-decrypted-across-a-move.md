# A frame that was decrypted across a move barred the next room's media

**Seen** by reading, once breakouts and encryption were both in. With the decryption held up on purpose, a person who was moved to another room never saw a picture there.

**Cause.** A move gives the gate a fresh mark, since each room counts its own epochs, and frames of the old room were turned away as they arrived. But a frame that was being decrypted had passed that check already.
It was offered to the new gate, and raised the mark above the new room's epoch.

**Fix.** The check now stands after the decryption, directly before the gate.

**Test.** The end of "an encrypted call holds through a kill, a change of key, a drain and a move", in `sdk/js/test/encryption.test.ts`. It failed before the fix.
