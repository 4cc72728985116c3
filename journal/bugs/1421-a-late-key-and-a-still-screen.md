# 1421. A viewer whose key came late kept the old slide

**Found by** a model that tested end-to-end encryption.

**Showed as** a Go viewer who stayed on the first slide. The presenter had changed the key and turned the page 0.3 s before the viewer had that key.

**Cause.** Both clients asked for a keyframe only when a later frame decrypted. A screen that is written only when it changes has no later frame. Chromium repeats a still screen, which hid this in our tests.

**Fix.** Setting keys asks for a keyframe on each slot that has failed to decrypt a picture since its last one. It asks again after 600 ms if none has come, since a worker ignores a request that crosses a keyframe.

**Left.** The application still hears of undecryptable frames only once they have kept coming for half a second. So one lone frame under a key that never arrives is not reported.

**Tests.** `TestALateKeyAsksForAKeyframeUntilOneHasCome`, and `gate/worker.test.ts` in the SDK.

**Cost.** Setting keys that are still wrong costs each publisher up to two keyframes.
