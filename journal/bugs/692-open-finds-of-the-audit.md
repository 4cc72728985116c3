# 692: what the audit found once standbys had landed

The first row is fixed in [700](700-a-drain-with-worn-keys.md), and the next two in [710](710-a-track-over-its-limit.md). [740](740-slow-return-of-a-quorum.md) is about the last. P1 to P5 and P7 held in both runs.
Later runs found [701](701-four-waits-in-the-audit.md) and [704](704-an-epoch-that-never-was.md).

| Run | Find |
| --- | --- |
| 041cb74e, `make audit SEED=3917741027`, 13 cores | A heavy drain of a room of 48 gave gaps of 220 to 270 ms, and lost 6 to 10 frames of each stream. It came 3 s after all store nodes had restarted, one on an old disk, in the run's sixth outage. The successor ran 8 ms after its claim, and its clients resumed 200 ms later, all together |
| The same | One viewer had no video of one track for 365, 399 and 1,032 ms, each time 1 to 2 s after a heavy drain had begun |
| 91f10278, `SEED=2150615254`, 4 cores, clients up to 189 ms late | The same kind of freeze, for 733 ms and 2.06 s. In an earlier run with such a freeze, the viewer's top layer stopped before the small layer's keyframe came |
| The same | After `lose-quorum` the store took 2.7 s to commit again, against a limit of 2 s. See [740](740-slow-return-of-a-quorum.md) |

Two other things were seen and not explained. The probe `media held-indexes` had no video in one run of five, with no index reused; the room was probably in quarantine.
And 12 void runs of the HD scenarios, on a host that withheld up to half of the CPU, reported `wrong_media`. The few reports that were read were of late audio.
