# 2391. Unexplained gaps at the end of a storm of mixed people (open)

**Found by** a model that played a silent failure with distant and lossy people, on 32 cores. Each run had two or three `unexplained_gap`.

**What one run showed.** Two viewers in one room, whose links lose 2% in bursts, each had a tile paused by the worker for 3.2 s. Both began at 28.11 s, just after the scenario's 28 s had ended. The generator stalled for 55 ms of that, and the room was moved 1.8 s into it.
Two more runs were starved by their host, and showed nothing of use.

**Guesses, neither proved.** The simulator's last count holds up its clients, which a worker could take for a queue. Or the worker was shedding, since both tiles stopped in the same instant and the room then moved.

**Tried.** In virtual time, 48 minutes of such bursts, half of them with stalls of 55 ms, gave no cut of an estimate and no pause. So the bursts alone are unlikely to be the cause.

**Next.** Have the simulator say whether a pause was the worker's shedding, which `Quality.Shed` knows.
