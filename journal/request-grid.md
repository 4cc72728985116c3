# Requests on a shared grid

**The problem.** A person changes something every 3 s, so a worker with 2,000 people gets 670 requests a second, nearly each in a packet of its own. Waking up, writing to the store and answering cost more than deciding does.

**The decision.** A gateway with 1,000 clients or more holds a request until the next multiple of 10 ms on its wall clock. Joins, resumes, confirmations and repeated requests do not wait, and take along what does. Every request is still logged before it is acknowledged.
Clocks that differ cost only some of the gain. A small gateway holds nothing, since few of its requests would share a step, and a client that makes one after another would get only 100 a second.

**Measured** at a step of 20 ms, which [was later halved](hops.md#the-grid), with 7,870 people without media, on 4 workers and 6 gateways, which is a cell's 330 people a link. Four shared cores played the three builds in turn, for 12 s each. The figures are CPU-seconds, and milliseconds.

| | Workers | Gateways | Store | Ack p50 / p99 |
| --- | --- | --- | --- | --- |
| No grid | 6.3, 7.1, 6.8 | 4.7, 5.3, 5.0 | 4.5, 5.0, 4.8 | 9 / 15 |
| One grid for all | 5.5, 5.1, 4.9 | 5.1, 4.7, 4.5 | 4.3, 3.9, 3.8 | 19 / 33 |
| A phase for each worker | 5.3, 5.7, 4.4 | 4.9, 5.3, 3.7 | 4.3, 4.9, 3.3 | 19 to 22 / 33 to 90 |

The machine was a fifth quicker in the last of those runs. Divided by the clients' own CPU, workers took 1.24 to 1.31 with no grid, 0.95 to 0.97 with one, and 1.00 to 1.05 with phases.

We expected the phases to win, by sparing the gateways and the store a burst. They lost, because the burst is what lets the store commit all workers' writes in one batch. So a worker's CPU falls by a quarter and the store's by a sixth, for 10 ms on the median acknowledgement.
Commit df450bb3 has the phases, and 8cd64212 removes them.
