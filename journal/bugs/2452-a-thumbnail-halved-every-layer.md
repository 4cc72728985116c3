# 2452. A thumbnail's frame rate held every layer to it

**Found by** a model that measured parity between browsers, and saw Firefox decode 15 frames a second of Chromium's camera. It was never released.

**Cause.** The SDK gave only the lowest layer a `maxFramerate`. Chromium then holds the layers that have none to the highest that is set. Our own measurement had shown 15 frames a second too, and we had put that down to a busy machine.

**Fix.** Every layer has a rate of its own. "chromium halves the frame rate of its thumbnail alone" in `sdk/js/test/codecs.test.ts` fails without that.

## A false alarm in the same run

With VP9, two to seven of 1,500 pictures had a stamp that failed its checksum, which is how the tests see a frame decoded from the wrong picture. That happened with no loss too. Each had one stale block, 32 pixels wide, where a black and a white cell had changed places and so left the block's mean as it was.

Two peer connections in one Chromium page, with no lantern between them, spoilt 4 of 1,752 pictures in VP9 and none of 1,809 in VP8. So it is the encoder's doing. Less contrast did not help. Neighbouring cells now have different whites, with which that page spoilt none of 3,480. The stamp is read and judged as before.
