# Sending no silence

## The problem

With one talker and three open microphones in a quiet room, a listener got 150 packets a second, where 50 held speech. No answer of ours asked for Opus DTX, and a free talker slot went to anything above -90 dBov.
The simulator hid this, since its people sent sound only while they talked.

## What each change gains

| Change | A quiet microphone sends | Its listener gets | Why it is not enough |
| --- | --- | --- | --- |
| None | 50 a second | 50 | |
| `usedtx=1` | 4.8 | 4.8 | Chromium's DTX never began on a microphone that had heard noise and no speech. Encoders that publish by WHIP ignore it |
| The gate in the worker | 50 | 0 | It saves nothing on the uplink |
| Both, as built | 5 | 0 | |

In the simulator, six rooms of eight with every microphone open and no DTX, and a new talker every 4 s, got 6,303 packets a second before and 3,460 with the gate. Of those, 1,360 were the 2 s after each turn.

## The gate

A fixed threshold would have been one line. But noise lies anywhere from -75 to -55 dBov, and so does a distant voice. So each track's noise is learnt from its levels, and anything at -50 dBov or above always passes.
The gate only lowers the level that the choice of talkers sees. That already keeps a silent talker for 2 s, which covers the pauses within speech.

We mixed four recordings of real speech (`examples/face` in OpenTalker/video-retalking) at -26 to -55 dBov with white, pink and brown noise at -60 and -70, with 25 s of noise before each.
The table has the frames of 20 ms that were louder than the noise and were not forwarded, of 10,965 in 48 starts.

| A packet opens the gate if it is | Noise forwarded | Frames lost | Most at one start |
| --- | --- | --- | --- |
| 9 dB above the quietest of the last 1.5 to 3 s | 0 of 48,000 | 32 | 10 |
| **That, or 3 dB above the loudest of those that were not** | 0 of 48,000 | 5 | 1 |

The lost frames were within 9 dB of the noise. A buffer that sends them after all would delay the whole sentence, so we built none.
A new owner has no history, and forwards everything for the first 1.5 s and the 2 s after. Starting closed would save that, and could cut a soft voice off at a takeover.

LiveKit's clients subscribe to every microphone, so the gate applies to their subscriptions too. Other subscriptions, such as a recorder's, still get the track as it was sent.

## What the tests found

A talker slot kept up to ten sequence numbers for packets that it had passed over, as if they were late. Before, that took a silence of between 2.0 and 2.2 s. With DTX ten packets last 4 s, so most pauses would have looked like loss.
A track that returns to a slot now begins a new segment there.

The rules on replays and presence needed no change: a silent sender's clock runs on, and its packets come well within the second after which a stream counts as stopped.
