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

## One queue

The tests grew, and a run took 23 to 29 minutes. Four of eight runs of CI failed for tests that fail now and then. Eight stages ran one after another, yet within one of them `e2e` could start 32 clusters on all cores and the same ports.
Measured one at a time, its tests kept a third of a core busy: a small cluster mostly waits.

| Option | Why not, or why |
| --- | --- |
| A build tag on each test that watches the clock | It needs an edit of every file, and a test whose author forgets the tag runs beside the compilers |
| Each test states its cores in its code | The queue would have to run a test to learn that |
| A committed list of tests | A test that the list lacks would never run |
| **Ask `go` and vitest, and time the rest** | Chosen. Every package is timed unless the Makefile names it as pure. A table of patterns gives the cores. A file of past times only orders the jobs, and picks the tests that get a process each |

Jobs go widest first, and then longest first. Longest first alone would let narrow jobs take each core as it came free, so that a wide one would wait to the end. We reasoned that, and did not measure it.
Each job has a network namespace with one idle link, since browsers gather no candidates without a default route.

The first run took 15 minutes 10 s on 32 cores, while other work kept those cores busy: about 3.5 minutes for the stage that watches no clock, and 11 for 309 jobs, which had no recorded times for browsers or faults yet.
Browsers' jobs kept 0.8 to 1.3 of their 6 cores busy by the kernel's count, which may miss some of their children, and the simulator's 0.2 to 1.9 of 8. We left that slack, since a stall costs more than a minute.
Of 1,642 results, two were a new bug in the product, and one a [void run](fair-verdict.md#what-it-does-not-cover).

## Two minutes back

A run had grown to 16.5 minutes. The queue's time is the sum of each job's seconds times its cores, over 32, so the cores that jobs hold and leave idle are what it costs.

| Change | Gain by itself |
| --- | --- |
| Browsers hold four cores in place of six, and so do the audit and the small scenarios in place of eight. They keep 0.6 to 1.2 busy, by the kernel's count | 164 s, worked out from the jobs' times in one run. No limit changed, and fewer cores ease nothing |
| The tests that watch no clock get a process each (`.ci/spread`). `placement` ran its 214 tests in turn, and `media` nearly all of its 216 | Not yet measured on 32 cores. On a busy machine those two packages had ended 50 and 170 s after the last build |
| Those processes collect garbage less often | 22 and 46% of the CPU of `TestRandomSchedules`, in two pairs of runs |

New tests took more than that back. With them, on a machine that did other work too, the queue took 13 minutes for 24,800 core-seconds: 7,200 for the SDK's browsers, 6,700 for LiveKit's clients and 5,400 for jobs of two cores.
On four cores the stage before it took 10 minutes.

**What is left.** LiveKit's tests hold six cores for two clients at once, and keep one busy. Four would gain 70 s, and two for the recorders' and encoders' tests 40 s. We did not try either.
The tests that watch no clock could also run under the queue at idle priority. Mutants were compiled so under some 200 timed jobs, with no failure that we could put down to them. But a worker waits longer for a verdict on a busy machine, so that could ease a test.

**Not done.** Tests of order and of timeouts still run on real processes. The longest waits 135 s for a timeout, but on two idle cores that no longer holds anything up.

## Finding the next flaky test

A browser's test takes a minute on four cores, so repeating all of them often enough to see a failure of 1 in 50 would take a day.
We logged every measured value beside its limit instead, by wrapping vitest's comparisons in a setup file, and played 22 of the 33 files once. One run then shows which limits are near.

| Nearest limits | Measured | Limit |
| --- | --- | --- |
| A request behind a frozen gateway: [bug 3221](bugs/3221-a-limit-that-jitter-could-pass.md) | 2,908 ms | 3,000 |
| A crash at the end of an outage, found by repeating it: [bug 3220](bugs/3220-a-test-counted-its-own-listening.md) | 5,212 ms | 5,500 |
| Sound after an uplink's UDP is blocked | 1,511 ms | 2,000 |

The other limits of time had a quarter or more to spare. This misses a course that chance seldom picks, as 3220's is, and waits that are polled.

No test of CI takes its seed from the clock. But a seed does not fix the course of a test whose code draws from the global generator, as the data channels, both clients' back-offs and the audit's crowd do.

**The order was left alone.** Narrow jobs already fill the end of the queue, and what is left to gain is above: fewer cores for LiveKit's tests. That would bring those nearer to their limits, for 70 s.
