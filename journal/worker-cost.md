# What a session costs a worker

The target was 0.4 cores for 10,000 people beyond the workers' idle cost, on `scenarios/sessions.yaml`: 60 workers, 15,000 people, no media, 5,270 changes a second.
Figures are the scheduler's own run times over 6 s, on 14 cores of a virtual machine, against the same cluster with two people.

## Where it went

Idle, the 60 workers took 2.03 cores, and 800 thread wake-ups a second each. With the people they took 4.41, which is **1.58 for 10,000**.

| Part of the 2.38 cores | Cores |
| --- | --- |
| Loops that polled every 8 ms with no packet to forward | 0.74 |
| Go's scheduler, waking and parking threads | 0.53 |
| Owners: deciding, committing, ticks | 0.49 |
| Reading links | 0.39 |
| Writing links | 0.30 |

We expected the owners' scans of their people to matter. All of their steps, ticks included, were 0.2. The cost is that a worker here has 88 changes a second, so each
one finds it asleep and its caches cold, twice: for the request and for the commit. At about 35 µs for a wake-up and 10 for each of four system calls, that alone is 0.39 for 10,000.
So the target is the floor of a design that answers each message as it comes.

## What was tried

| Change | Gain |
| --- | --- |
| Loops without packets doze | Not measured by itself |
| Requests and commits run on the link's reader whenever they are little work, and not only in rooms of up to 64 | With one keepalive timer for all links: from 100 to 83-95 millicores for a worker with 250 people, in two pairs of runs on a busy machine |
| `GOMAXPROCS=1`, so that no second thread is woken to look for work | 101 to 91 millicores, and nothing when idle. Not worth a heartbeat that can be starved |
| Serving all links on the heartbeats' 10 ms tick | Not built. It would share wake-ups that happen anyway, and add 10 ms to every acknowledgement |

With the first two, and cheaper heartbeats, the idle workers took 1.67 cores and the busy ones 3.54: **1.25 for 10,000, three times the target** (one run each).
The same people on 8 workers, as dense as the fleet's, took 1.56 cores in all, or about 0.9 for 10,000 beyond idle. Even at 660 changes a second, most still find their worker asleep.
