# 2451. Starved servers failed their workers, and sent media too late

**Found by** a model that played `scenarios/bench/starved.yaml` on 32 cores. It holds every worker to 40% of the CPU that it was using, and every gateway and store node to 50%, for 14 s.

**Showed as** up to twelve verdicts on four healthy workers, `wrong_media`, a worker that exited with a dump of its goroutines, and in 2 of 12 runs `call_dropped`, once 1,931 times.

## Causes

1. **A slow loop looked stuck, so its worker fell silent.** Heartbeats stopped once a loop had not read the clock for 150 ms, though the whole process had been held up for most of that. Living workers were silent for up to 4 s.
2. **A verdict gave their rooms to workers that were as starved.** Each takeover made the next silence. In one run, one worker ended with 749 of the 750 rooms.
3. **The time for reading was 10 ms by the clock.** A process that stands still for 50 ms at a time read one batch in each round, and spent the rest on ticks. One worker alone, at 40% of its CPU, delivered 2 to 5% of its packets, and lost sound as much as video.
4. **Each queue had its own limit on age, and they added up:** 400 ms in the socket, 400 in the inbox, any time in the backlog, and all that again across a drain. Every `wrong_media` that we read was a frame from before its talker stopped or its camera went, over a second late.
5. **The watchdog counted time in which the process did not run.** We infer that it caused the exit, since we never saw that again.

**No stay had ended,** as far as we could repeat it. In 7,987 departures from two harsher runs, everybody had left by choice. The one `call_dropped` that we got was of the other kind that the checker has: somebody still had no picture when the run ended. A worker with all of the rooms would give thousands of those.

## Fixes

- A loop is stuck only for the time in which the rest of the process ran. The watchdog counts a late look by the CPU that the process has used.
- A starved worker's silence may last 1.2 s while half of the others are starved too. A closed link is judged at once, as before. The price is that a real silent crash in such a fleet costs 0.9 s more.
- A loop may read for as long as its last round took.
- While input is being lost, video that has waited 150 ms is dropped before it is decrypted.
- A swamped worker sends nothing that was captured over 750 ms ago, wherever it has waited. Screens and what a successor fetches are exempt.

## Measured

One worker with 1,878 people, at 40% for 12 s. Each row adds to the one above, and is one run on a machine that did other work. The first has two.

| | Packets delivered a second, of 76,000 | Speech lost, median | Audio gap, p99 |
| --- | --- | --- | --- |
| Before | 1,000 to 10,000 | 7.1 and 6.6 s | 4.1 and 3.2 s |
| Reading for longer, and one age for socket and inbox | 3,000 to 14,000 | 6.1 s | 3.9 s |
| Video gives way | 1,000 to 18,000 | 5.5 s | 2.1 s |

The whole scenario, cut to 22 s, on the same machine. The first two rows took turns.

| | Verdicts | `wrong_media` | `call_dropped` | Speech lost, median, s |
| --- | --- | --- | --- | --- |
| Before | 7, 0, 2 | 151, 0, 206 | 1, 0, 0 | 8.6, 9.6, 4.8 |
| All but the limit of 750 ms | 0, 0, 0 | 0, 0, 9 | 0, 0, 0 | 6.0, 4.1, 7.7 |
| With that, but not yet for repairs | 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0, 0 | 5.8, 3.8, 3.7, 3.3 |

Sound is still lost, because it alone needs more than is left. The throttle is harsher than it says: stopping and waking the process's threads took about half of a worker's share.

**Wrong guess.** We first bounded the socket and the inbox together, at 600 ms, and thought that enough. The nine late frames that remained were in a room that was being drained.

**Left.** Joins are refused for some seconds after the shortage, since rooms' costs were measured during it.

**Tests.** `starved_test.go` in `placement` and in `media/plane`, `swamped_test.go` in `media/forward`, and `TestAStuckWorkerExitsAndAPausedOneDoesNot`. Each failed without its fix.
