# Galleries of 64 tiles, and an app's control of media

## The problem

Somebody who built an app wanted 49 tiles, and a transport could have 32 slots, fixed at the join. That app opened a second, hidden connection.
It also could not set a bitrate, could not reach one person's sound, and had to poll levels for a speaker view.

## Adding slots

| Option | Why not, or why |
| --- | --- |
| Give everybody 64 slots in the log, and let the browser add sections lazily | Each slot has blocks in every snapshot, state in every handoff, and probes after every crash. A small call would go from 16 slots to 71 |
| Make a new transport with more slots | It needs no new rule. But it costs a handshake, and interrupts all that the person sends, whenever she enlarges her window |
| Add slots at the next of the initial SSRCs | The first owner rotates into exactly those SSRCs, so an index would be used twice |
| Add slots from a reserved range of SSRCs | A successor in a history that the store has lost may have added the same slot and used its first block. An owner that runs on freezes only the slots that it has |
| **Log an added slot with no SSRC and no blocks** | Chosen. To every owner that is a slot which has run out, so it rotates into its own epoch's range. Crashes, drains, zombies and lost histories are covered by the rules for rotation |

Only the last was built; the others were ruled out on paper. It needed one new rule: slots that find no SSRC all have the number 0, so none may get a block.
Its cost is that a crash in the half second before the next checkpoint gives the new slots other SSRCs, which takes a negotiation.

The added slots are in the `Member`, and not in the `Transport`. The last release logs a transport's unknown fields unread, so a client could have made its successor count more slots than it had.

The SDK grows to the next square number, so a gallery that fills one by one negotiates five times. Added sections use up MIDs, which a sender must have again on a new connection.
There the added slots fill the gaps between the senders. Taking new MIDs at each reconnection would have left ever more to skip.

### Times

`test/gallery.measure.ts` shows four tiles and then all. The cluster, the publishers and one browser share three cores. The cameras are 64 by 36 pixels at 10 frames a second, so a gap is at least 100 ms, and this says nothing of the cost of decoding real pictures.
A gap is the longest in any tile. Each cell has three runs, in ms.

| Browser | Tiles | Until all play | Gap while growing | With no fault | Drain | Kill |
| --- | --- | --- | --- | --- | --- | --- |
| Chromium | 9 | 231, 184, 190 | 148, 133, 167 | 145, 151, 200 | 200, 145, 135 | 136, 146, 134 |
| Chromium | 49 | 443, 498, 448 | 187, 235, 268 | 232, 202, 232 | 235, 231, 202 | 235, 201, 230 |
| Chromium | 64 | 491, 577, 472 | 173, 283, 300 | 217, 231, 220 | 229, 241, 234 | 235, 247, 241 |
| Firefox | 9 | 112, 122, 104 | 110, 113, 115 | 111, 117, 115 | 120, 119, 115 | 110, 114, 116 |
| Firefox | 49 | 318, 372, 286 | 137, 145, 125 | 133, 120, 117 | 194, 157, 147 | 166, 151, 186 |
| Firefox | 64 | 1,378, 424, 662 | 185, 161, 190 | 138, 121, 145 | 185, 141, 164 | 206, 154, 334 |

An earlier round had no column for "no fault". Its drains of up to 271 ms in Chromium looked like the cost of negotiating 70 sections, but the worst of 49 tiles skips a frame there with no fault at all.
That round's other figures were alike: 49 tiles played in 315 to 545 ms, and the worst were Firefox's, with 250 for a drain and 390 for a kill. The 1,378 was not traced.

A member's slots are now reached through pointers, so that they stay in place when more are added. That costs a small call nothing that we could measure. In turns on three cores, `BenchmarkForward` took 852, 838, 837, 832 and 787 ns before (9ed221bf†), and 809, 809, 803, 841 and 799 after (3371bf53†).

## One person's sound

A receiver's own track would be the cheapest, but its slot changes hands, and it ends with its connection. So the app's track comes from Web Audio, fed by whichever slot has that person.
The test gives a loud person's slot to a quiet one, and failed in two ways.

- Chromium does not decode a track that no element plays. The SDK waited for the new person's first frame to be played before it connected anything, and so waited for ever.
- Then the quiet person's track had the loud one's voice. We guessed that the decoder's output lags, and waited 200 ms longer, which changed nothing. A source node that feeds nothing is not pulled, so it keeps its last sound for its next output. Now each always feeds a spare destination.

The 200 ms stay as a margin. We did not measure whether less would do.

## The loudest talker

The worker decides, so the rule exists once, everybody sees the same person, and a talker can learn that it is she. The selector's own loudness is a peak over 600 to 1,200 ms, in which a cough wins.
So each talker slot also has a moving average of its speech, and a rival needs about 300 ms of that. This adds one `Talkers` message to each change of speaker.

## Bitrates

A camera's limit is for all its layers together, since an app that sets one means its uplink. Scaling all layers alike would spoil the small ones, which most viewers watch. So the small ones keep their rates, and the largest gets the rest or is left out.
