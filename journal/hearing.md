# Sound and pictures in the SDK: more talkers, stereo, levels, rotation

## More than three talkers

We first defined an unlogged message with a count and pinned tracks. Logged subscriptions to extra audio slots replaced it before anything used it:
they need no new selector in the worker, and a pin is back after a crash with no further round trip.

`talkers: 5` takes five extra slots, and not two. The worker's three loudest are chosen for the whole room, so they may be the very people who are subscribed.
The slots go to the open microphones that spoke last, and a tie to the one that has a slot, since a move can be heard.

## Stereo

`stereo=1` in the answer for that one section makes Chromium send it, and microphones stay mono. Receiving was the surprise: a tone at 0.2 on the left
came out at 0.1 on both sides. Chromium mixes down unless its **own** offer asks for stereo, so the SDK edits the offer. Firefox asks by itself.
A headless Chromium that is muted, as Puppeteer starts it, shares a silent tab.

## Levels

| Option | Outcome |
| --- | --- |
| `getSynchronizationSources` | No level in either browser, since the worker does not forward the extension |
| `getStats` | Not tried: asynchronous, and a whole report ten times a second |
| An `AnalyserNode` for each slot, made at the first call | Chosen. It reads 0 in a Firefox with no sound card |

## Rotated frames

Without the orientation extension Chromium encodes no frame at all that is marked as rotated, in VP8 or H.264. Negotiating it is one line, but Firefox does
not offer it and the Go client ignores it, so they would see a phone sideways, as they do not today. So only receive slots negotiate it, and a sending
page redraws such frames on a canvas, from the first that it sees. The test also found that `publish` refused a `MediaStreamTrackGenerator`.
