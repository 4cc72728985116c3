# 1540. A falling uplink freezes a simulated camera for 10 s

**Found by** a model that put a limit of 2 s on video behind a thin uplink, for [bug 1150](1150-checkers-that-were-eased.md). It is open.

**Showed as** first tiles with no usable frame for 10 to 12 s, with no fault, after their publisher's uplink fell from 4 to 1 Mbit/s. At either rate alone the longest gap was about 0.2 s.
The servers of c2244db and 9f26f971 do the same under today's simulator, which calls such a run a pass.
`scenarios/everyday.yaml` with two rooms in each group did fail, with `slow_recovery`, because such a gap reached into its `steal`. This group shows it in 20 s:

```yaml
- {count: 2, size: 5, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true,
   network: {delay: 40ms, uplink: [{rate: 4Mbit}, {at: 5s, rate: 1Mbit}]}}
```

**Cause, in part.** Repairs crowd out new frames. The worker asks for each hole once in a round trip for a second, and the simulated pacer sends repairs first. These are one run each, with the pacer changed:

| The publisher's repairs | Longest gap |
| --- | --- |
| Go first, as today | 10.9 s |
| The same, with about 40 waiting at most | 10.7 s |
| Skip the pacer | 3.7 s |
| Are never sent | 1.7 s |

**Not known** is whether the worker or the model of a browser should change. In [its one recording](../simulated-browsers.md), Chromium's viewer froze for 1.0 and 1.9 s, which points at the model.
No fix was tried. `TestFaultsOfAFallingUplinkStopNoTileForLong` is marked as expected to fail.
