# 1092. Pictures that went back, or were smeared

**Found by** models that read the journal, and that tested standbys and packets. It is a group of finds.

## An earlier frame at a change of layer

**Showed as** frame 124, and then the other layer's keyframe 123. The drains around it had no part.

**Cause.** A keyframe counts as live for 50 ms after it arrives, which is longer than a frame. A viewer who changed layers in that time had already been sent the next frame.

**Fix.** A slot that is playing takes no keyframe that it has passed since that came. It asks for another.
To refuse every older keyframe would put a layer that is always late out of reach, as [bug 712](712-pictures-going-back.md) found.

**Cost.** Such a viewer keeps her old layer until the next keyframe, up to a second later.

**Test.** `TestAChangeOfLayerTakesNoKeyframeThatTheViewerHasPassed` saw frame 30 follow frame 31.

## Smeared pictures after a crash in a store outage

**Cause.** The log [predicts a slot's TL0PICIDX](680-pictures-after-a-crash-with-loss.md), and cannot be corrected in an outage. If the frame rate changed meanwhile, the successor's index went back.

**Fix.** After a crash in an outage or just after one, VP8 tiles go on under new SSRCs. Such a takeover waits for each client's signalling anyway.

**What failed.** We first had the owner roll a slot that stayed 32 from its committed prediction for a second. That passed the test, but a worker that stalled for 1.5 s then rolled its slots with a healthy store, and `TestEveryTileComesBackAfterAStorm` failed.
It would also have cost keyframes in every outage, though few have a crash.

**Cost.** One more round trip of signalling before video returns from such a crash.

**Left.** Standard clients cannot follow a roll cheaply, and keep the prediction. So does everybody whose owner alone had lost the store. We checked the index on the wire, and not a browser's picture.

We later weighed two more ways for standard clients, and built neither. A second keyframe that skips 127 would get past any remembered index, but the frames before it stay exposed.
To leave the index out until the next keyframe should make libwebrtc forget its list, but changes the stream's form for every other player, and needs trials with real ones.

**Test.** `TestTheBaseLayersIndexMovesForwardAcrossACrashInAnOutage` saw a step of -33. Its twin for a WHEP player is expected to fail.

## The rest

The picture id that went back by 1,419, and the older pictures after a kill at 720p, were fixed as bug 712. Firefox's unreadable picture after a mute, and the canvases, were not tried again.

## A second keyframe for standard clients

We later built the second keyframe. A successor cannot know where a player's index stands, since neither the frame rate in the outage nor the moment of the crash is logged. So no single step is sure to go forward.
Deriving the index from the publisher's fails for the same reason: hers has run on for as long as the room had no owner.

After a crash in an outage, such a slot now asks for another keyframe at once, and skips 126 there. Wherever the first step fell, the index is then past all that the receiver has seen.
The picture is exposed only between the two keyframes, where it was for up to 128 base-layer frames, which is 17 s of a browser's camera.

**Cost.** One more keyframe for each layer that a standard client watches, after such a crash.

**Test.** `TestAPlayersBaseLayerIndexSoonPassesAllThatItHadBeforeACrashInAnOutage` was up to 92 behind after a second. The marked test of the first step still fails, as it must. No browser's picture was checked.

## No index at all

The way that we had put off is now built, for every viewer, and replaces the change of SSRC. After a crash in an outage, a VP8 tile's frames go without their TL0PICIDX, which RFC 7741 allows. libwebrtc then orders frames by their picture ids alone, and forgets the indexes that it had seen.
The index returns at the slot's next start from a keyframe, 126 further on. No second keyframe is asked for, and no picture is exposed.

**Trials.** A throwaway build left the index out at two crashes of three, by the clock. With 2% lost, Chromium and Firefox each went through four kills and a drain with no spoilt picture among 400, and no gap of over 180 ms. Chromium and MediaMTX played through four kills by WHEP.
We never provoked the smear itself in a browser, so that it is gone rests on our reading of libwebrtc.

**Cost.** Until that next start, a lost frame of a higher temporal layer holds the picture up until it is repaired, and another crash costs the tile a keyframe. If such a room is drained to a worker of the last release, the index returns between keyframes, and the viewer has to ask for one.
Video returns one round trip of signalling sooner than before.

**Left.** VP9 in the non-flexible mode must have the index, so it gets the second keyframe. Chromium and the Go client send the flexible mode, which has none.

**Tests.** `TestAfterACrashInAnOutageNoViewerTakesANewFrameForAnOldOne` replaces the marked test and the three of the change of SSRC. `TestAVP9BaseLayersIndexSoonPassesAllThatItHadBeforeACrashInAnOutage` keeps that of the second keyframe.
