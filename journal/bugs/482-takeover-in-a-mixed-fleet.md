# 482. A takeover misjudges a fleet of light and heavy rooms. Open

**Found by** a model that tested the fix of [442](442-few-heavy-people.md), in two runs of two. One more run, after the cap that 442 describes, was wrong too.

**Showed as** a hall of 82 with one speaker on a sick worker, at a load of 0.07 and with a gap at every stall, and all ten video meetings on the healthy one, at 0.96 to 1.00.
The third worker had been killed while the sick one was empty. b017cd2 put all eleven rooms on the healthy worker, at 1.00.

**Cause,** by reading. The placer knows the load of workers, and not of rooms. It prices everybody at the fleet's mean, which is too high for the hall and too low for the meetings.
A cap at the dead worker's whole load did not help, since that included meetings.

**No fix was tried** beyond that cap, for lack of time.

**Test.** `TestATakeoverInAMixedFleetOverloadsNoHealthyWorker` is expected to fail.
