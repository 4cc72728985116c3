# 1061. Chromium's clock stood still with its microphone

This is the SDK's half of the bug.

**Found by** a model that tested the SDK as an app uses it.

**Showed as.** An app stopped its microphone during a mute, and opened another. After a crash just then, her speech was dropped until a new handshake, or in a store outage for as long as the device had been closed.

**Cause.** Chromium's audio timestamps count samples. With no source they stand still, and a successor takes packets that seem so old for replays.

**Fix.** Once an audio track has ended, the sender gets a generated one, to which the SDK writes as much silence as time has passed. `stop` fires no event, but it closes the stream of a `MediaStreamTrackProcessor`, even one that nobody reads.
Polling would lose up to a second in a hidden tab, and an `AudioContext` may not start without a click. Firefox's clock runs by itself, and the Go client stamps samples by their time.

**Left.** A live track that gives no samples, as from a suspended `AudioContext`, is not covered. Neither is Safari, which we could not try.

**Cost.** A timer of 20 ms while a stopped track stays published.

**Test.** "Chromium's audio clock runs on while the microphone is stopped" in `test/devices.test.ts`.
