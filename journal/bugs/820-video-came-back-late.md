# 820: Video came back late after an overload, and three tests went by luck

**Seen.** `TestVideoIsBackWithinASecondOfThereBeingRoom` failed once in CI, on a noisy machine, with 93% of the small tiles where it wants 98%.

We first guessed that the test measured the machine. It does not: it runs in virtual time. But when two of its goroutines were due in the same instant, Go's scheduler chose their order.
Four copies side by side on four cores failed 28 runs of 100, some with only 18% of the small tiles. The order only decided whether the test met a fault of the product.

## The cause

A worker that shed a step noted the room's rate, and took that for what the step would cost to take back. A trace of a failing run showed four things wrong.

| Fault | In the trace |
| --- | --- |
| An overloaded worker serves rooms in fits and starts, so their rates say little of what they need | Rooms that each needed 2,400 packets a second were noted at 989 to 3,477 |
| Rooms noted too low all got their video back, overloaded the worker again, and had their estimates doubled | Video was back at 5.5 s and gone again at 7.6 s |
| What a room had been promised was its expected rate less its present one, so an estimate that was too high kept that much room reserved for a second | The worker stood at a load of 0.35 with tiles paused |
| No step came back in its first 750 ms, since until then it seemed to save nothing | |

So tiles came back up to 2.5 s after there was room, and a worker under a steady overload could give video back only to take it away again.

## The fix

The cost of a step is no longer remembered. Each layer's meter counts packets as well as bytes, and `forward.Room.Demand` adds up what the subscriptions would be sent after each number of steps.
What a room has been promised is that demand less what its slots now play. That needs neither the margin of 1.25 for rooms that are behind, nor the wait of 750 ms.
The unchanged test then passed 340 runs of 340 in the same setting.

Our first version kept the old promise, and failed one of 147 lengths of overload: a room that was catching up had its high rate counted as promised.
It also showed that a room's doubled estimate was forgotten at its next step, so that a room that is too much for its worker changed its quality 19 times in 40 s.

**Left.** A layer's rate is too low if its packets were dropped in its first second. A step that has twice been taken back in vain needs four times its room, and so can take longer than a second.

## The tests

We then read the tests of `media/plane`, `udp`, `tick` and `sim/share` for others that go by luck, and played them many times on busy cores.

| Test | What went by luck | Change |
| --- | --- | --- |
| Those of several cores in `cores_test.go` | The order of cores that were due together | Each core acts in nanoseconds of its own. Eight runs gave the same hash of every packet's time. The test of stalls still leaves the order to the scheduler, since its rule must hold in any |
| `TestCamerasThatComeOnLateAreServedByAllCores` | It failed 4 runs of 240, when it counted a room's packets in the middle of a frame | It lets the frame end, and wants the exact count |
| `TestARationEndsATurnAndLosesNoInput` | **It hung for good,** in 12 of 16 busy processes that each played it up to 300 times. A poller that had yet to make its first round took a new connection for one that had waited, and dropped it because its client had finished sending | A poller allows connections before `Start` returns. Then 4,800 runs passed |
| The two tests of abandoned dials | A stop of 200 ms at one line would have failed them. That was not seen | Their channel has no buffer |
| The plane's tests on real sockets | A stop of 300 ms makes the plane drop its input, as it must, and they send each check once. That was not seen | Their plane's clock goes 40 times slower |

In its fixed order, the first test fails on the old code, with 86%. Our first way to fix that order was a copy of `Loop.run` in the test. A second reader showed that the real one could then lose a core
without any test failing, so the test runs the real one again.

Afterwards the four packages each passed 20 runs of 20 with the race detector, beside a busy loop on each core, and stopped for 20 to 470 ms about once a second. The plane's long tests in virtual time, which have one outcome, were left out of those runs.
