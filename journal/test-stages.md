# The order of the tests

`make test` took 16 to 18 minutes on 32 cores, and used 6.5 of them on average. Its stages ran one after another, four packages at a time, to protect the tests that watch the clock.
That also throttled the tests that watch none, and ran pure packages under the race detector, though they start no goroutine.

| Change | Before | After |
| --- | --- | --- |
| Pure packages run without `-race`. `placement` alone | 163 s | 38 s |
| Lint, builds, Spin, seeds and pure packages run side by side | About 4.6 minutes, without the pure packages | 100 s, with them |
| Timed unit tests and cluster tests share one pool of four, slowest first | About 6.6 minutes, with the pure packages | 200 s |

The whole took 13 minutes, with the example's tests added and about 90 s of new browser tests. The figures are from one run each, and the later one had warm build caches.
`make test-quick` took 72 s on three cores.

**Undone in part.** With `store/member` in that pool, `TestLaggardIsNotSentDamage` failed in one run of three: every node was healthy, and the damaged follower had not noticed its damage.
A laggard copies from the leader if no follower answers within a second, which would explain that. So does an election, and [the test now allows for both](bugs/690-tests-that-counted-on-luck.md).
The package now runs alone, which adds about 90 s.

**Not done.** The fault scenarios (3 minutes) and the browsers (4 minutes) could run beside each other on separate cores. They assert the promised gaps, and would share a disk and a memory bus.
We did not try it, since one false failure costs more than those minutes.

**Temporary files.** The child process of a test that is marked as a known bug is meant to fail, and a failed cluster test keeps its logs. The child now gets its parent's temporary folder. The run above left nothing behind.
