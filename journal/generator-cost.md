# A cheaper generator

## The problem

With real media the generator took 23 µs for each packet received, twice what the workers took. In `real-storm` it filled 15 cores and ran up to 109 ms late at p99, so runs were void.
Its roofline was estimated at 3.3 µs. The aim was half the cost, with every packet's index and epoch still checked.

## The profile

A tenth of `real-storm`, 550 people on five shared cores, took 16 µs a packet. The client with the checker behind it had 33%, sending 16, reading 11, the check of indexes 8, making frames 7,
copying and allocating for the emulated network 7, and a scan of all sockets at each tick 4. No function had over 5%, and the hottest instructions were first touches of a client's memory.

## What each change gained

Times on those cores drift by 20% from one minute to the next. So the table gives the generator's CPU time over that of the workers, which drifts alike. Each row adds to those above it, and has one to three runs.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Read far clients' sockets every 32 ms, hand routine media over in batches, pool the buffers, and set alarms in place of the scan. These were built together | 2.03 to 2.07 | 1.58 to 1.64 | yes |
| The new model of browsers, which is no optimization | 1.58 to 1.64 | 1.63 to 1.66 | yes |
| Fetch a batch's bytes together, before they are used | 1.63 | 1.57 | yes |
| Segmentation offload for a frame's packets | 1.57 | 1.52 | yes |
| Fewer and busier loops | 1.52 | 1.41 to 1.56 | yes |
| Routine media waits 96 ms, and not 32 | 1.41 to 1.45 | 1.39 to 1.46 | yes, for the full size |
| The client takes the checker's decryption, payloads are compared in place, and the tick is 2 ms. These were built together | 1.53 | 1.31 to 1.32 | yes |

At full size, in µs for each packet, on an otherwise idle 32-core virtual machine:

| Variant | Runs | c2244db's generator in the same turns |
| --- | --- | --- |
| Up to the busier loops (07e9ce34) | 15.5, 13.9, 13.4; under a profiler 13.8, 12.4, 12.4 | 23.9, 22.0, 23.4 |
| Enough loops for rooms that wake, and fewer cache misses in the checker (eb023ec2) | 13.6, 13.8, 13.8 | |
| One decryption and the longer tick (de686337) | 12.2, 13.0, 12.4; later 12.7, 12.2, 11.4 | 22.8, 21.3, 22.1 |
| That, but with a tick of 1 ms | 13.2, 13.5, 12.7 | |
| That, with a third fewer loops and 96 ms | 12.1, 12.1, 11.1 | |
| That, without segmentation offload | 12.7, 12.6, 12.3 | |
| **All of it (6d8aa532)** | **12.0, 10.7, 11.8** | **23.3, 24.4, 22.3** |

The medians are 1.97 times apart, so the aim is missed by a hair, and the roofline is still far. The lag at p99 fell from 9–31 ms to 3–4, and memory from 5.4 GiB to 2.6.
At de686337 the gain was 1.9 times in `real-upgrade`, and 1.65 in `real-all-hands`. Clients without a `delay` cannot be batched, and we did not time them.

## Wrong guesses

- We expected batching to halve the cost alone, and it gave a quarter. A frame's packets already came together, and a third of the time is the kernel's.
- Halving the loops made two runs of three void, with lags of 63 and 127 ms. The estimate had always left out the rooms that `media_ahead` wakes, and the old margin had hidden that.
- We feared that the longer tick and the offload would flatter the workers, since on five cores they seemed 8% cheaper. At full size the servers carried 95 to 107 thousand packets for each CPU-second in all four variants.

## What we did not do

| Option | Why not |
| --- | --- |
| Viewers that read only headers | Their packets would go unchecked |
| Receive offload at the clients | It would take the splitting of packets out of the workers' time |
| Sockets shared by many clients | A worker would see one address for all of them, and could join their packets |
| A tick of 10 ms | It adds about 20 ms to gaps |

A profile at full size, before the last two steps, had sending at 18%, reading at 18, the client at 17, the checker at 15, making frames at 9, and signalling with timers at 8.
