# One viewer's change of layer

## The problem

A viewer can change layers only at a keyframe, and a browser that is asked for one makes it on every layer. The top layer's keyframe and the four frames after it fill the publisher's pacer for about 100 ms,
so everybody who watches that publisher has a hiccup and then a rougher picture.

## Options

| Option | Verdict |
| --- | --- |
| Space such keyframes by 3 s, and not 1 | Measured once in the simulator: 37% fewer keyframes, and each as harmful. Viewers wait longer for their layer |
| Start the new layer from its last keyframe, with all frames since | Not built. It rewinds the picture, and sends seconds of video at once |
| Have the page ask its encoder, with `setParameters` | Not built. One VP8 encoder makes all the layers, and keys them together |
| **Add `x-google-per-layer-pli=1` to the answer** | Chromium then runs an encoder for each layer, and keys only the one that is asked |

## What it gains

In `sdk/js/test/layers.measure.ts` Chromium sends a detailed film in three layers. One viewer keeps the top layer, while another changes ten times between the lower two.
All of it ran on three cores, which was too few: the film reached 13 to 22 frames a second, with gaps of about 100 ms from that alone.

| The first viewer's | 720p, before | after | 540p, before | after |
| --- | --- | --- | --- | --- |
| Keyframes | 11 | 1 | 9 | 2 |
| Mean quantiser; lower is sharper | 70 | 54 | 70 | 52 |
| Longest gap at a change, in ms: median (worst) | 135 (181) | 144 (260) | 138 (158) | 106 (557) |
| The publisher's encoding, in ms a frame | 50 | 73 | 37 | 29 |

The keyframes go, and the picture is sharper. The gaps and the cost are lost in the noise of a starved machine. Two more pairs of runs had encoding go from 53 to 57 ms a frame, and from 24 to 36, so it probably costs the publisher some tenths more CPU.

## What is left

- Firefox ignores the parameter: its viewer had 13 keyframes.
- Those who watch the layer that somebody changes to still get its keyframe.
- Starting or stopping a layer still keys the others. Four such changes gave 8 and 6 keyframes before, and 5 and 4 after.
- The simulator's publishers still key every layer, as Firefox does. That is the harder case.
