# 620. Other browsers than the two that were tested

**Found by** a model that compared the SDK with browsers' sources, and ran older Firefoxes.

## Firefox before 152 lost its video once anybody spoke

It negotiates the transport-wide sequence only for video. The worker numbered audio too, took each of those packets for lost, and cut the estimate until every tile was paused.

The obvious fix is a flag in `Transport`, and unnumbered audio. That would not help an SDK that is already in use. Instead the estimator counts audio as lost only once
the receiver has acknowledged some audio packet. This is one bit in each record, and is learned again in the first feedback after a takeover.
In the emulated call, tiles had 18 to 69 usable frames of 300, on the lowest layer. They now keep the layers that were asked for.

**Cost.** Such a browser's lost audio is not seen. A record's time wraps after two minutes, where it was four.

## Safari before 26 was thrown out by the first frame

It gives contributing sources only for audio, and the epoch gate needs them for every frame.

| Option | Verdict |
| --- | --- |
| No transform, and poll `getContributingSources` | That tells of a frame after it has been shown, so an old epoch could play |
| Go by timestamps or picture ids | A paused owner that wakes follows the same clock |
| **Repeat the epoch and track in 12 bytes at the end of each frame** | Chosen. The gate judges every frame as before |

Nothing tells a page beforehand whether it will get the sources. So the SDK drops the first frames, and asks for a new transport with trailers.
Asking always would spare that, but cost every browser a copy of each frame. Real Safari was not run: the test hides the field in Chromium, and checks by the hidden field that epochs only rise.

**Cost.** One more handshake in such a browser, and no video in it until the store has taken that.

## The rest

| Showed as | Fix |
| --- | --- |
| A Chromium that refuses edited offers had no media | The untouched offer is set instead, and only stereo is lost |
| An element that the system paused stayed paused | Any pause is undone, unless it came from the element's own `pause()` or the viewer's controls. The event does not say who paused, so the SDK wraps that method. This replaces the watch on each tile's ancestors |
| Extension ids above 14 were refused | The worker writes the two-byte form. An older worker would write broken headers, so the two ids that it sends may be that high only from room version 4 |

**Tests.** All five of `compatibility.test.ts` failed before, as did those in `internal/media/clients_test.go`. The refused offer uses Chromium's own field trial. The pause is scripted.
