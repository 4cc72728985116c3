# Overload, measured on commit a3e8477c

The manual gave this table until it was cut to current figures. That commit is not in the history, and forwarding and shedding have changed since.

![Useful work against offered load, for a gateway, a worker and the store](overload.svg)

`make bench-overload` holds each role to a share of the CPU that it has just been using, for 10 or 15 s. Half of that CPU counts as twice its capacity.
The gateways have 5,400 people over TLS, the worker 240 with `hd` video, and the store 27,000 changes a second.
Each row is one run of commit a3e8477c, on 14 cores of a shared AMD EPYC virtual machine. Forwarding and shedding have changed since, so the worker's rows may no longer hold. Shares are of what was offered during the overload.

| Role | Load | Changes acknowledged | Ack p99, ms | Frames usable | Of first tiles | Of audio | Calls ended | Calm after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 1.0 | 100% | 259 | 100% | 100% | 100% | 0 | 0.0 s |
| gateway | 1.3 | 89% | 2286 | 100% | 100% | 100% | 0 | 0.2 s |
| gateway | 2.0 | 71% | 4522 | 100% | 100% | 100% | 0 | 0.2 s |
| gateway | 3.0 | 33% | 8454 | 100% | 100% | 100% | 0 | 0.3 s |
| gateway | 4.0 | 14% | 9142 | 100% | 100% | 100% | 0 | 0.3 s |
| store | 1.0 | 99% | 30 | 100% | 100% | 100% | 0 | 0.0 s |
| store | 1.3 | 99% | 53 | 100% | 100% | 100% | 0 | 0.0 s |
| store | 2.0 | 99% | 123 | 100% | 100% | 100% | 0 | 0.0 s |
| store | 3.0 | 98% | 735 | 100% | 100% | 100% | 0 | 0.0 s |
| store | 4.0 | 33% | 6816 | 100% | 100% | 100% | 0 | 0.4 s |
| worker | 1.0 | 100% | 28 | 71% | 87% | 100% | 0 |  |
| worker | 1.3 | 100% | 43 | 37% | 50% | 93% | 0 |  |
| worker | 2.0 | 100% | 62 | 32% | 44% | 89% | 0 |  |
| worker | 3.0 | 100% | 123 | 9% | 1% | 40% | 0 |  |
| worker | 4.0 | 100% | 187 | 5% | 0% | 20% | 0 |  |

- Gateways and the store do more than their "capacity" because they batch more as they fall behind.
- **A worker misses the aim of 70% of capacity at twice the load,** with 64%. From three times, audio alone is more than it can send, and is lost too.
  Its video pauses for over 2 s in every row but the first. So keep [placement's reserve](../docs/placement.md).
- In three of the gateways' and store's rows, one to three people had a gap of over 200 ms.
- A store leader whose machine withholds 30% of the time hands over within seconds, if another node loses under half as much.
