# 4621. The wrong rooms left a hot or sick worker first

**Found by** a model that read the store's logs from a run of `bench/one-cell.yaml` on 35 machines.

**Showed as** the run's two largest incidents, with gaps of up to 469 ms for 437 and 350 people. Each was a webinar without media that left an `impaired` worker among the first, while that worker's machine was at its worst.
The rooms with media, whose people were suffering, left among 490 others over 1.9 s. Another worker that was short of CPU shed 1,095 people in 30 rooms.

**Cause.** Rooms left by weight, which is the greater of their shares of seats and of load. A crowded room that costs nothing thus went ahead of a small busy one, though its move cured nothing.

**Fix.** A worker that is short of CPU sheds by cost. A sick worker's rooms leave by their traffic for each second that the move takes.

**Wrong guess.** That the finding `impaired` was needless. The machines' counters show that they lost 65% of their time and dropped thousands of packets just then.

**Tests.** In `placement.TestAWorkerThatIsShortOfCPUShedsTheRoomsThatUseIt`, 744 people moved, and now at most 80 do. In `TestASickWorkersBusiestRoomsLeaveFirst` those rooms were out after 520 ms, and now after 110.
