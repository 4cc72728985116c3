# 81. Admission let in more than the survivors could carry

**Found by** `scenarios/full-fleet-kill.yaml`, which failed three runs of three on an idle machine, with 895 to 1,347 people let in.

**Showed as** gaps of 200 ms or more for people on healthy workers, after a kill.

**Cause.** A person's load shows a second or more after the join, and a rush goes on meanwhile.

**Open.** `TestARushLetsInNoMoreThanTheSurvivorsCanCarry` is marked as expected to fail.
