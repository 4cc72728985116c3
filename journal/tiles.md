# Never the wrong person in a tile

## The problem

A video slot is one stream, whoever it shows. The SDK gave an element the slot's stream when the new track's first frame passed the epoch
gate. That is before the jitter buffer, which still holds the last person. `test/pictures.test.ts` pages between a red and a blue
publisher on a link that delivers every 120 ms, and reads the tile's colour every 4 ms.

| When the element gets the stream | Pages with the wrong person: Chromium | Firefox |
| --- | --- | --- |
| The frame passes the gate | 29 of 40 | 39 of 40 |
| `getSynchronizationSources` shows that it has been decoded | 0 of 40 | 21 of 40, for about 10 ms |
| A hidden element's `requestVideoFrameCallback` has shown it | 0 of 40 | 38 of 40 |
| Decoded, and 30 ms more | 0 of 100 | 0 of 100 |
| **Decoded, and 80 ms more** | 0 of 100 | 0 of 100 |

The hidden element was meant to be the exact answer, as it stands at the end of the same pipeline. It was worse because it was quicker. Firefox
seems to start a *new* element on the frame before the newest, for a few turns of its media graph, and no API says when that is over.
We first blamed the test's canvas for keeping its last pixel, and clearing it changed nothing. The wrong frames ended within 30 ms of
the decoder's word, and 80 leaves room for a busy machine. With twelve busy loops on its four cores, Firefox showed the wrong person on none of 60 pages. That is no proof.

Hiding the application's element with CSS until it shows the right frame would be exact on screen, but a canvas that draws it would still get the wrong person.

## Two more holes

Paging forward and back asks for B and then A again, while an element already shows A. B's frames then arrive in the visible stream. So the page
tells the gate which track it expects before it asks the room, and the gate lets a slot change to no other.

An element that gets its stream late can miss the only frame of a still screen. If it is blank after 500 ms, the SDK asks for a keyframe.

## What is sent

The same rule, that the result is what was last asked for, was broken on the sending side. One microphone published three times was three
tracks, and two were left after `unpublish`. A camera that was switched on and off while reconnecting stayed captured, and was sent on recovery.
Both came from treating a call as a command. A publication and a button now each hold the wanted state, and one loop tells the room the difference.
