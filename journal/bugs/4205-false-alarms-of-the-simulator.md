# 4205. False alarms of the simulator

**Found by** a model that traced the tails of large runs.

| Showed as | Cause | Fix |
| --- | --- | --- |
| The bitrate was said to return after 20 s, though the longest gap was 0.1 s | A lower layer can arrive ahead of its acknowledgement. For those few milliseconds the viewer was shown less than she was owed, and the figure is the end of the last such dip | She is owed the lower layer from her request on |
| About 100 changes were `request_unanswered` when a gateway was killed in a store outage | P1 lets a change wait whose gateway has failed, but only joins were given their dials, or excused if the gateway took them with it | Both rules now go for any request. A change gets no dial unless a gateway is at fault |

The finder also proposed to ignore dips of under 200 ms. We did not, since the first fix removes the cause and that would hide real ones.

**Tests.** A case of `check.TestBitrateBack`, and six plots of `TestPlantedBugs`. Four of those show that a change which is late for another reason is still caught.

**Cost.** The checker keeps the time of each dial.

**Left.** A simulated publisher takes neither parity nor repairs from its encoder's budget, so on a thin and lossy uplink its pacer builds a queue that no browser would. The cure changes the workload of every paced scenario, so it should come with fresh figures for those.
