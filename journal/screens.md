# A screen on a thin link

## The problem

A tab of dense text at 600 kbit/s showed a viewer with 1 Mbit/s none of 15 pages. A screen has one layer, and is still until one frame takes seconds. The rules for cameras
paused the tile at each burst, and gave a frame up after 600 ms, for a keyframe that was no smaller.

## Options

| Option | Verdict |
| --- | --- |
| Simulcast for screens | Small text is unreadable in a smaller layer, and the encoder's cost doubles |
| Tell the publisher the slowest viewer's rate | One bad link would blur the page for everybody |
| Skip to a keyframe whenever the backlog is larger than one | Not built. The frames that sharpen a page outweigh a keyframe, and follow each keyframe too, so it would ask for ever, at everybody's cost |
| **Let the viewer fall behind, by up to 4 s** | Chosen. A slot is only a cursor into the cache, which for a screen always grows to 1,024 packets |

`media/screen_test.go` has pages of 250 KB, which take 2.1 s at the link's rate, 336 KB of sharpening after each, a talker, a drain and a crash.

| Seconds until a page is decoded | Usual | Worst |
| --- | --- | --- |
| The screen alone, 3 to 6 seeds | 2.5 | 3.1 |
| Beside two cameras, with 66% kept for the screen, 3 seeds | 3.5 | Never, for the first page; then 5.6 |
| With 75%, 40 seeds | 2.9 | Never, for 25 first pages; then 5.1 |
| And with repairs that wait their turn | 2.9 | 5.1, in 3 seeds, for the second page |

- **The first page was lost to its own repairs.** Before there is an estimate, a third of it overflows the link. Repairs were refused while the link was full, and the viewer stops
  asking after a second. The worker now keeps those NACKs.
- **The screen's price is a steady share.** At its measured rate, cameras would be paused and started with every page.
- **Cameras go first in the pacer.** Oldest first would always choose the screen.
- **A still screen** starts a late viewer from its last keyframe, once the publisher has ignored requests for a second. That burst lost its tail, which no later packet showed,
  so the last packet is repeated with the next reports.
