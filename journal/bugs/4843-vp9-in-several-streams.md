# 4843. VP9 in the mode S2T1 did not play

**Found by** a model that tested WHIP. Viewers got only keyframes, and the recording was corrupt with no hole listed.

**Cause.** In such a mode one RTP stream has two spatial layers, of which neither depends on the other. Each has its own keyframe, which resets a decoder, so no decoder can follow both. A WHIP track announces one size, and the worker forwarded all of it.

**Fix.** A keyframe of a higher spatial layer shows such a mode, and the smaller layers' packets are then forwarded as padding. If the encoder drops its largest layer, viewers start again from a keyframe. A drain hands the layer's number on.

**Cost.** Each packet of a smaller layer still takes about 50 bytes. Every viewer gets the largest size. The first picture after a start or a crash holds both sizes' keyframes.

**Tests.** `stock.TestVP9InTheModeS2T1IsPlayedThroughADrainAndACrash` has Chromium on both ends, and its player decoded too little to pass before. `media.TestATrackOfOneSizeCarriesOnlyTheLargestOfSeveralStreams` adds and drops layers.
We also wrote the frames that the Go client got in that test to a file, and both of ffmpeg's decoders read all 132 with no warning. The recorder takes its frames from that client, but was not run.
