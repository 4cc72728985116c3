# What a join costs

A join cost the servers 4.8 ms of CPU, and the target is 3. **It now costs 4.0 to 4.4 ms, so the target is missed.** It takes a quarter fewer TCP segments, and three fifths fewer in a large room.

## Method

2,968 people without media join 265 rooms within 12 s, over TLS, through one gateway, two workers and three store nodes. All share three hyperthreads of a busy virtual machine with the clients.
CPU is the scheduler's run time, less that of the idle cluster and of the people who are already in. A join includes its first tracks and subscriptions, and the news of it to the room. Segments are all on the loopback, both ways, the servers' own included.
The same build varies by a tenth from run to run. There are no hardware counters here. [An earlier 3.0 ms](rushes.md#what-a-join-costs) was at twice the rate of joins, on a quieter machine.

## Where it went, and the roofline

These are milliseconds, from profiles of the first build. The roofline is the cryptography as Go's library does it on this machine, and our estimate for the rest.

| Part | Before | Roofline |
| --- | --- | --- |
| DTLS, at the worker | 0.9 | 0.27: a key pair, an exchange, a signature and its check, on P-256 |
| TLS, at the gateway | 0.65 | 0.46: X25519, ML-KEM, a signature and hashes |
| System calls | 0.85 | 0.5: 25 sends at 14 µs, with their reads, and six datagrams |
| Deciding and committing about six entries, and the store | 1.0 | 0.3, at 47 µs each |
| The collector | 0.45 | 0. A join allocates 100 kB in the gateway, nearly all inside `crypto/tls` |
| Waking threads, growing stacks, the token, the loops' polling and the rest | 0.85 | 0 |
| In all | 4.7 | 1.5 |

## What each change gained

| Build | Worker | Gateway | Store | Segments |
| --- | --- | --- | --- | --- |
| 8dc91d9e† | 2.04, 2.23, 2.53 | 1.64, 1.76, 1.91 | 0.56, 0.55, 0.60 | 73 to 76 |
| With our own DTLS (d2dc937d†) | 1.85, 1.82, 1.98 | 1.88, 1.85, 1.97 | 0.54, 0.48, 0.52 | 73 to 75 |
| With all below (0db073b6†) | 1.79, 1.98, 1.89 | 1.51, 1.66, 1.60 | 0.70, 0.71, 0.64 | 54 |

The first and last rows ran in turns. The middle one ran at the machine's slower moments, when the first took 2.3 to 2.5. The last row also has others' changes of that hour, and we did not trace why its store is dearer.

- **DTLS** fell from 28% of the worker's profile to 15%, of which nearly all is now the curve.
- **News of joins and of qualities lingers** for 10 ms a person, in rooms of 8 or more. With the next two, that took 74 segments to 56 in one run.
- **A gateway's first answer carries its acknowledgement,** which a capture shows to be one segment a join.
- **The Go client reported its round trip every few seconds,** since a worker without media answers up to 100 ms late. It now ignores that much. A person's standing segments fell from 2.4 a second to 1.8.
- **Newcomers' good connections are announced every 4 s,** in place of every second: 56 segments to 53.
- **The gateway's collector** ran at twice the usual pace, and was a tenth of the profile. At the usual pace the gateway has 96 MiB in place of 84. Its gain alone is within the noise.

## A room of 1,500 that fills in 20 s

| | Worker | Gateway | Segments | Ack p99, ms |
| --- | --- | --- | --- | --- |
| 8dc91d9e† | 3.18, 3.58, 3.16, 3.02 | 3.61, 3.98, 3.55, 3.41 | 225 to 236 | 39, 75, 47, 40 |
| News of joins lingers for up to 1 s | 2.61, 2.52, 2.31, 2.59 | 2.54, 2.55, 2.39, 2.60 | 63 to 65 | 166, 422, 48, 107 |
| **For up to 400 ms** | 2.19, 2.36, 2.32 | 2.40, 2.61, 2.56 | 92 to 93 | 40, 58, 51 |

We landed the second first, and then saw its tail. A flush of 75 events to each of 1,500 sockets is a long burst, for the gateway and for a generator on the same cores. We did not find out which of the two held the acknowledgements up.
Each join also had the forwarder look at all viewers of a dormant track twice, which was 17% of the worker's profile, and is now under 3%. With media it still does, beside the pass that each frame takes.

Lingering has a price at a crash. A feed that waits is flushed when the gateway hears of the claim, and a client that the successor's media reaches first dials again. Four kills just after a join, with 60 people, showed none.

## Why the DTLS handshake is our own

| Option | Verdict |
| --- | --- |
| Keep pion's, and prefer P-256 | By the profile, 0.2 ms. Its goroutines, its parsing of whole certificates and its allocations stay |
| **A pure state machine for the one suite that WebRTC requires** | Chosen: about 0.45 ms, in about 700 lines. A [drain can take it along](bugs/1071-a-stream-was-lost-with-its-worker-and-relays.md), which no library allows |
| Run it on the forwarding loops | It would save two wake-ups, but a storm of handshakes would hold media up. Not built |

The ciphers, curves and signatures are still the standard library's. The Go client keeps pion, so every test of real processes checks ours against it. Chromium, Firefox, ffmpeg, GStreamer, MediaMTX and LiveKit's clients pass too, and a model that had not written it read it against the RFCs.

## A person without media

She costs a worker 49 to 59 µs a second, and a gateway 34 to 37, against targets of 90 and 45 and a roofline of 32 in all. Neither has changed. That is with 1,500 people on each link. In the whole fleet, where 2% had media, it was 168 and 43.
The 1.8 segments include the servers' own. Her 1.6 datagrams are the worker's report each second, by which she notices a dead worker, and her checks.

## What stands in the way

The profiles are flat. Beside the two handshakes and the system calls, nothing is over a twentieth but the scheduler and the owner's work on each entry.
The gateway's TLS is `crypto/tls`, and dropping ML-KEM would save 0.14 ms at a price in security. The store's part, and the loops' polling, follow the clock and not the joins, so they shrink for each join in a denser rush.
