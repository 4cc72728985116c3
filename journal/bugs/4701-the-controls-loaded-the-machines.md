# 4701. The simulator loaded the machines that it measured

**Found by** a model that read the kernel's counters of a run on 35 machines, and by profiling a generator while a room of 1,500 moved.

| Showed as | Cause | Fix | Before; after |
| --- | --- | --- | --- |
| The controls took a third of a core on every host of workers or clients, at real-time priority | The control of paths woke for each datagram, and Go's monitor thread a dozen times with it | It reads once a round, the kernel dates each probe, and it sleeps without telling the scheduler | With 13 peers, in turns: 18.6, 20.1 and 20.2% of a core; 3.6, 4.7 and 4.8%. Wake-ups a second: 5,200 to 6,050; 310 |
| Calm hosts seemed to pass 112,000 packets a second | All interfaces were summed, so a tunnel's packets counted up to three times | Only the interface with the host's address counts | The kernel's counters show 17,000 to 44,000 for a calm clients' host, both ways together. About 6,000 are the controls' |
| All of a generator's loops stood still at the first read of a large room's log | The checker decoded it under the room's lock | It decodes first | One run each: a lag of 26 to 32 ms; none over 15 |

Reading once a round gave only half of the first gain: 11% and 2,500 wake-ups.

**Tests.** `TestAProbersOwnStopIsNoSilenceOfThePath`, which failed before: a stop of the reader alone used to excuse every path. `TestTrafficIsCountedWhereTheHostsAddressIs`. The third has no test, since only a clock can show it.

**Not the cause.** We suspected the generator's collections. With 2,150 people it made one in 42 s, which marked for 92 ms beside the loops, and no loop was 15 ms late for it.

**Left.** While a room of 1,500 moves, the loops run up to 47 ms late on four cores that the servers share. The profile is the public client's own work, and a third of it is system calls. Arrivals are dated by the kernel, so that lag delays only what a person does next.
Each core's control takes 2% of that core. The same sleep would make it cheaper, but it would then answer a test's question up to 20 ms late for each core.
