# 110. The Go client dropped H.264 parameter sets

**Found by** a model that tested the Go client. Only a note of the place was kept, and the test reproduces it.

**Showed as** keyframes that no decoder could use, with no error: when an encoder put out its SPS and PPS as samples of their own, used two PPSs, changed one, or gave them only once while the track was not being sent.

**Cause.** The payloader keeps one SPS and one PPS back to aggregate them, and a new one was made for each frame.

**Fix.** Nothing is aggregated. Each layer learns its parameter sets from every sample, sent or not, with the worker's own `codec.ParameterSets`, and puts them ahead of a keyframe that lacks them.

**Test.** Five of the six cases of `TestEveryKeyframeIsSentWithAllItsParameterSets` fail without it.

**Cost.** One more packet for a keyframe, and one more pass over each H.264 sample.
