# 2981: a track could begin with a frame of VP8

Once recorders took AV1, one run of the example's test under load had two files for its screen. The first held one keyframe of VP8, 40 ms before the first of AV1.

There were two races. The SDK gave a sender its track, and set the codec a moment later. And the owner told a publisher which codecs everybody can play just after it acknowledged her track, which is what she starts on.
The SDK now sets the codec first, and the owner says it first. With only the SDK's half, the new test in `codecs.test.ts` still failed in Firefox.

A track that begins in a better codec now waits for any negotiation that is under way.
