# Browsers without script transforms

## The problem

The SDK refused any browser without `RTCRtpScriptTransform`, because the epoch gate runs in one. Chrome has had that only since version 141.
Safari has had it for long, but before 17.2 it is reported to send no simulcast through one (WebKit bug 257803).

## What we chose

**Chrome 127 to 140** has `createEncodedStreams`. The page transfers those streams to the gate's worker, where the same code takes them, so P3 stays whole.
Such a stream cannot send a PLI. Left to itself, Chromium asks for a keyframe after 3 s, which is past the promise of 2 s. So the page asks by signalling, in `Report.keyframe_ssrcs`.
The gate repeats a request every 200 ms, which for 49 tiles would be 245 messages a second against a gateway's limit of 200. So requests are gathered for 20 ms.

**A browser with no frames** goes through a relay, which already drops old epochs for standard clients. The SDK must still know which track a slot plays, for tiles, volumes and lip sync.
It polls `getContributingSources` every 50 ms, and hands what it finds to the gate's worker in place of frames. So the watch for stalls and the gap meter are not written twice.

That list has no order and merges equal values, so epoch 2 with track 3 reads the same as epoch 3 with track 2. We weighed three cures, and built the last.

| Option | Verdict |
| --- | --- |
| Take the epoch from signalling, and call the other value the track | It is wrong around a handoff, and small epochs and small track ids are the common case |
| Give epochs and tracks separate ranges | Every released client would misread them |
| Add a third CSRC, the track with every bit inverted, for these clients alone | It uses the place of the tag for resumed media, which such a client cannot take anyway |

**Safari 17.2 to 18** does not need the relay. The plan was to send all of Safari 17 there, but frame trailers already let it run the gate. That keeps P3, resumed media and encryption, and works in a cluster with no relay.
So only Safari before 17.2 goes through the relay. It is told by its user agent, since no feature shows the bug.

## Figures

Everything shared three cores, with no added delay. Gaps are the median and the longest of six faults, in ms (`test/gaps.measure.ts`).

| | Chromium video | Chromium audio | Firefox video | Firefox audio | Keyframes, for each viewer |
| --- | --- | --- | --- | --- | --- |
| Kill, with the gate | 52 / 62 | 29 / 48 | 67 / 100 | 42 / 59 | 0 |
| Kill, as Chrome 127 | 51 / 55 | 26 / 27 | | | 0 |
| Kill, with no gate | 67 / 101 | 70 / 106 | 82 / 95 | 106 / 116 | 8 and 6 |
| Drain, with the gate | 83 / 84 | 26 / 32 | 51 / 53 | 53 / 55 | 0 |
| Drain, as Chrome 127 | 51 / 52 | 24 / 30 | | | 0 |
| Drain, with no gate | 83 / 85 | 27 / 32 | 51 / 51 | 41 / 45 | 0 |

An earlier series, beside a compiler, gave 66 / 85, 99 / 111, 71 / 85 and 91 / 122 for the kill with no gate.

We expected the polling of 49 slots to be the worst cost. It is cheaper than the gate (`test/encryption.measure.ts`, cores in three runs):

| A viewer of 49 cameras | Chromium | Firefox |
| --- | --- | --- |
| With the gate | 0.83, 0.88, 0.82 | 1.25, 1.16, 1.50 |
| As Chrome 127 | 0.70, 0.73, 0.74 | |
| With no gate | 0.71, 0.67, 0.66 | 1.08, 1.10, 1.22 |

## What was really run

Debian's oldest Chromium is 150, conda-forge has none, and their WebKit builds lack WebRTC. So Chrome 127 and Safari 17 are imitations, which show nothing of those versions' own faults.
Firefox ESR 128 is real, and went through a kill and a drain both with its transforms and without. The refusal for lack of a relay was run once against a cluster that had none. Its regular test hides the relays from a route.
