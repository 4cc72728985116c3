# 442. With few and heavy people, a takeover still overloaded one worker beside an empty one

**Found by** a model that tested the fixes of [360](360-takeover-past-a-sick-worker.md) and [361](361-restart-spends-the-reserve.md) with the default `--capacity`. 024a566 keeps no worker empty, and passed.

**Showed as** all 13 rooms on one survivor, and 43 to 68% of frames for everybody, while a sick or restarted worker had none.

**Cause.** Whether a room would overload a worker went by the fleet's load for each seat. That ratio starts from a twentieth of a worker's seats, to keep an idle fleet's noise out: 250 people who cost almost nothing.
For 52 people it gave a sixth of their real cost, so no room seemed to overload anybody. Those fixes had been tried with over 900 light people.

**Fix.** That question also takes the load above 0.05 on each worker, over the people who are really there, and goes by the higher figure. By that figure a room costs at most its owner's whole load. The ranking of workers is as before, so that no other choice changes.

**Test.** The cases "few heavy ones" of `TestATakeoverUsesASickWorkerRatherThanOverloadAHealthyOne` and `TestATakeoverUsesARestartedWorkerRatherThanOverloadAnother` saw loads of 1.34 and 1.10.
The finder's probe was wrong in five runs of five, and is right in four of four, with every frame delivered.

**Cost.** One sum in each step of the placer. A light room whose owner also carries heavy ones can still be priced too high.

## The fix kept a light room on a sick worker

**Found by** a model that tested the fix, in two runs of two. b017cd2 was right.

**Showed as** a hall of 82 with one speaker staying on a worker that stuttered, with a gap at every stall, while a healthy one was at 0.40. The fleet also had ten video meetings of four.

**Cause.** At first the figure had no cap, so everybody was priced at the fleet's mean: the hall at 0.6, where its owner's whole load was 0.07.

**Test.** `TestALightRoomLeavesASickWorkerThoughTheOthersPeopleAreHeavy` failed without the cap. The finder's script was right in the one run that it had since.

**Open.** A takeover in such a fleet is still wrong: see [482](482-takeover-in-a-mixed-fleet.md).

## The cap made a dead owner's room cheap

**Found by** a model that tested the cap, in three runs of three. The commit before it was right.

**Showed as** a healthy worker at 1.00 for over a minute, beside a restarted one that stayed empty. The room's owner had been killed within half a second of a rush, when its smoothed load was 0.02 to 0.2 and its real one 0.52.

**Fix.** The cap holds only while the owner lives. It was needed for planned moves off a sick worker, and had not helped 482.

**Test.** `TestARoomIsNotCheapBecauseItsOwnerDiedBeforeItsLoadShowed` saw a load of 1.03.
