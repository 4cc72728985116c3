# 1104. After a change of camera, viewers got the wrong layer

**Found by** a model that tested the SDK as an app uses it.

**Showed as.** After a change from 1080p to 540p, a tile of 600 pixels got a picture of 240 for good. The other way round, viewers got four times the pixels that they needed.

**Cause.** Viewers choose by the sizes that were announced. The SDK scaled each layer with the camera, and announced it again only if it needed more layers.

**Fix.** A smaller camera leaves out its smallest layers, so that each of the others is at least nine tenths of the size that viewers expect in its place. One that grows by over 30% is published anew.
We did not publish anew at every change, since that blanks every viewer, waits through an outage, and would never end for a canvas that follows a window. The Go client sends the layers that its program names.

**Cost.** After a shrink that is no halving, as from 720p to 540p, the smallest layer is larger than announced. A camera that grows much gets a new track id.

**Test.** "a viewer's layer keeps its size when the camera shrinks" in `test/devices.test.ts`.
