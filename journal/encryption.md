# End-to-end encryption

## The problem

An app could not encrypt frames, because a sender or receiver takes only one transform and the SDK had taken both. LiveKit's clients could, and then the recorder wrote their ciphertext to files that did not play.
[The manual](../docs/encryption.md) has the result. Of the options below, only the chosen ones were built.

## Nonces

Apps want one key for a room, and RFC 9605 needs each pair of KID and counter to be used once.

| Option | Why not |
| --- | --- |
| The participant's id as the KID | Ids start again in the next meeting and after a loss of the store. And a server that hands out the same id twice could then read both senders |
| A stored counter | Two tabs race for it, and a private window has none |
| A random KID, with counters from 0 | With 56 random bits, a million tracks under one key collide with a chance of 7 in a million |
| **A KID with 32 random bits, and a random first counter of 63** | Chosen. For a million tracks that each send for a day, the chance is 4 in ten billion. It costs 6 more bytes a frame than counting from 0 |

Each track draws for itself, so no state is shared between senders, and simulcast layers share their track's counter. The counter is taken before the first `await`.

The KID's other 32 bits are a fingerprint of the key. Numbered keys were the alternative, but then everybody must agree on the numbers too, and "no such number" and "another key under that number" are two errors for one trouble.
With fingerprints the whole API is one list, whose first key sends.

## Where it runs

- **Before the epoch gate.** WebCrypto is asynchronous. If a frame were decrypted after its verdict, a newer epoch could reach the app in between, against P3. This order has its own trap: [bug 851](bugs/851-a-frame-decrypted-across-a-move.md).
- **On each block of redundant audio.** Chromium hands the page a whole RED payload, and the worker takes RED apart and builds it again for each listener. Turning RED off was the easy way.
  With 5% lost on both links for 15 s, which is about 1.5 s of sound, 18 ms were concealed in the clear and 77 ms encrypted, in one run each. Safari gets no RED, since we cannot count on its telling a frame's payload type.
- **Decided by the client alone.** A page with keys tries to decrypt every frame, whatever the roster says. The mark that a stream is encrypted travels with the stream to the gate's worker, so no frame can overtake it.

## Those who have no key

The first plan was a check in each of the recorder, WHEP, the SDK and the Go client. That would have left released clients playing noise, and sound can arrive before the event that describes its track.
So a track and a transport each name their encryption, and one rule in the worker, `media.Readable`, decides for talker slots, subscriptions and views. LiveKit's is a second value under the same rule.

A recording that meets an encrypted track could stop, or go on without it. It goes on, with a hole and a `problem`, since otherwise any publisher could end a recording.

## Figures

Three runs each, in turn, on three cores for everything (`test/encryption.measure.ts`). Cameras send 17 tiny frames a second, so that decoding hides little.

| Cameras | Viewer | Cores in the clear | Cores encrypted | All play after, in the clear (ms) | Encrypted |
| --- | --- | --- | --- | --- | --- |
| 2 | Chromium | 0.28, 0.28, 0.26 | 0.32, 0.29, 0.25 | 273, 172, 188 | 196, 208, 199 |
| 2 | Firefox | 0.37, 0.31, 0.32 | 0.40, 0.39, 0.33 | 120, 189, 103 | 130, 237, 147 |
| 32 | Chromium | 0.52, 0.65 | 0.69, 0.70 | 831, 816 | 364, 565 |
| 32 | Firefox | 1.16, 1.19 | 1.21, 1.20 | 599, 498 | 776, 1,192 |
| 49 | Chromium | 0.83, 0.88, 0.82 | 0.77, 0.87, 0.97 | 1,770, 1,782, 1,410 | 1,458, 1,962, 1,729 |
| 49 | Firefox | 1.25, 1.16, 1.50 | 1.38, 1.15, 1.69 | 1,293, 722, 1,678 | 1,777, 751, 1,919 |

The rows for 32 are two runs of an earlier build. Two tries at 49 were refused as `full`, because 98 guests that started at once starved the workers. They now start one by one.
Six kills and six drains of an encrypted call cost no keyframe, so missed media is still fetched. The worst time was not the cipher's: it was the wait for a picture after the right key, in [bug 850](bugs/850-a-late-key-waited-for-a-keyframe.md).

The Go parser took 2 million inputs from the fuzzer, and the SDK's 300,000 seeded changes of a redundant payload, with no find. Both pass the RFC's 289 headers and its ciphertext for suite 4.

## Left open

- Frames are not bound to their sender, and replays are not refused. A worker repeats cached keyframes and resumed media by design, so a window of counters would need exceptions for those.
- The SDK checks the frames of every stream that it negotiates. We have not tried whether a dishonest worker can make a browser play a stream that was never negotiated.
- A browser with a wrong key keeps sending PLIs. They cost the camera 3 keyframes in 10 s early on, and then one in 8 s.

## What it costs a browser

| A viewer in Chromium / Firefox | In the clear | Encrypted |
| --- | --- | --- |
| Cores, for 2 cameras | 0.28 / 0.32 | 0.29 / 0.39 |
| Cores, for 49 cameras | 0.83 / 1.25 | 0.87 / 1.38 |
| From the join until all 49 play | 1.8 / 1.3 s | 1.7 / 1.8 s |
| Longest wait for a picture, at a kill | 52 / 67 ms | 55 / 51 ms |
| The same, at a drain | 83 / 51 ms | 53 / 51 ms |

These are medians of three runs, or of six faults, from `make -C sdk/js measure`. Everything shared three cores of an AMD EPYC, with no added delay, and runs differ by more than the columns do. In the first three rows each camera sends 17 tiny frames a second.

A picture comes about 0.1 s after its key. While somebody has a wrong key, her browser makes each camera that she watches send a keyframe every few seconds.
A voice gains 13 kbit/s, or twice that with redundancy. In Go, a frame of 6,000 bytes takes about 2 µs either way (`go test -bench . ./internal/sframe`).
