# A recording was called finished with no holes, though media was missing

An outside check numbered every frame, and compared each file with its list of holes. It found two cases.

| Fault | The file | The list |
| --- | --- | --- |
| The recorder was cut off from the gateways for 11 s, while somebody joined | Lacked his first 10 s | Empty |
| Its path from the worker dropped large packets for 7 s | Froze for 7 s | Empty |

**Cause.** A time counted as recorded if anything came from the worker. That says nothing about any one track.

**Fix.** Each fact is now judged where it is known.

- A recorder that has no feed cannot know what it misses, and may die before it learns. The owner does know. It logs a hole while an unmuted track has had no subscription for 1.5 s,
  and offers the recording to other recorders if this one has stopped reporting.
- The recorder lists a hole in a file when a camera brings no frame for 1.5 s, or another track brings none after a gap in its packet indexes.

We considered replacing any recorder that lacks a track for 1.5 s. Under a slow store that would have turned slowness into joins.
Our first fix put the recorder out before a successor had asked. With every gateway down, the outside check then lost 8.7 s of a track that had been whole.

**Tests.** `TestATrackThatTheRecorderHasNotAskedForIsAHole`, which has a mutant, and `TestAPauseIsAHoleOnlyInACameraOrWithPacketsLost`.

**A third case.** A screen or a voice whose packets were all lost, from some moment to the end of a part, looked still or silent. The recorder now counts a loss when the worker's sender reports rise and no packet comes.
With a firewall rule that dropped the recorder's RTP for the last 6 s, the earlier build listed no hole, and this one listed one from the first lost packet. `TestAReportShowsALossOnlyIfItsCountRisesWithNoPacket` has the rule.

**Left.** A screen or a voice of which no packet has ever arrived still looks still or silent.
