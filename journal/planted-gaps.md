# Planted gaps

**The problem.** The simulator takes the machines' own stalls off each gap. Stalls come with faults, since faults make work. So a run could stay under its 2% of discounted time, and still be blind in just the seconds that matter.

| Option | Why not |
| --- | --- |
| A defect in one worker's build | The product would need a switch that breaks it, and one worker says nothing of the other machines |
| Stopping one worker for 230 ms | It would be failed, and rightly |
| Gaps that the judge only imagines | They would not show that gaps are measured at all |
| **The generator drops one person's media in every eighth room, for 230 ms after each fault** | Chosen. It tries the whole way from the socket to the verdict, on many machines |

The usual rules judge those gaps, and then they are set aside. One that lasts a second longer is the servers' doing, and counts. A run that would pass is void unless over half were found.

**Result.** Three runs of a whole cell planted 261 to 276 gaps each, and all were found. In `TestARunIsVoidUnlessItsPlantedGapsAreFound`, a core that stands still for 150 ms hides one, and the run is void.
