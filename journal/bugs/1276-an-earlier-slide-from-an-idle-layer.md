# 1276. A newcomer got an earlier slide from an idle layer

**Found by** a model that tested the fix of [1041](1041-a-newcomer-got-earlier-slides.md).

**Showed as** the first of eight slides, for a guest who asked for a screen's large layer. That had been stopped at the first slide, as nobody watched it.

**Cause.** We looked for a later picture only in the keyframe's own layer.

**Fix.** A keyframe is also refused if another layer has a later picture, and either the viewer came after the keyframe, or its layer has stopped. So somebody who was there all along is no longer left on the wrong slide either.

**Cost.** None beyond that of 1041.

**Test.** `TestNobodyIsSentAnEarlierSlideFromALayerThatWasStopped` failed before.
