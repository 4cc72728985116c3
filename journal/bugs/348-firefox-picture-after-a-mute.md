# 348. Firefox sent a picture that was drawn right after a mute

**Found by** a model that tested the clients. 024a566's SDK has it too.

**Showed as** a private picture that stayed in viewers' tiles, after 13 of 820 mutes on busy cores.

**Cause,** by reading: Firefox disables a track, and stops an encoder, on other threads and a moment later.

**Fix.** In Firefox video too passes the valve that drops muted sound. A layer that has lost a frame there goes on only from a keyframe, and asks for one.

**Test.** "Firefox sends no picture from after a mute, however late it disables the track" failed before. `valve.test.ts` holds the rule for keyframes.

**What failed.** The valve was at first shut through a `MessagePort`, and 1 of 360 mutes still leaked, with three copies of the tester's script on three cores.
It is now shut in the mute's own call, by a message to the worker thread itself, and none of 660 did.

**Cost.** Each frame that Firefox sends passes the SDK's worker thread.
