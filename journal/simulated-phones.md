# Simulated phones

## The problem

Only one test had many clients of LiveKit's protocol. They had sound alone, no network, and checks of their own, and neither `lantern sim` nor the audit had any.

## The options

Only the last was built.

| Option | Against |
| --- | --- |
| `server-sdk-go` for each person | A full pion stack each, with its own sockets, so no emulated network and no tap. It also resumes unlike the SDKs for phones |
| Our Go client behind a translator of signalling | Its ICE checks, standbys and epoch gate would hide what a stock client suffers |
| **A small client of its own, `sim/phone`** | Its packetizer repeats a little of the Go client's. It is a model, so real SDKs must still be run |

A phone takes the same hooks for sockets, dials and timers as the Go client, so it gets the simulator's network, pacer and tap. Its SCTP and SRTP are pion's, so that ours meet another implementation.

**Who judges it.** A phone is told no epochs and has no feed. So a room's first seat is always our own client. Its feed and the log give the owners, the ids of tracks, and the messages that each phone's packets are held to.
A packet's number is its position in the log, so that check is exact in both directions. With the servers of b93bf7c6, `scenarios/livekit.yaml` finds 50 phones with lost packets.

Two waits are excused, because the manual states them. A subscription in a store outage is answered at once and takes effect afterwards. A phone whose gateway dies in its first handshakes starts its join again.

**What failed.** The first phone left packets of unknown SSRCs out of its transport-wide feedback. After a swap of tiles in an outage the worker took those for lost, and paused other tiles for seconds. libwebrtc reports them.

In the audit, two calls of three phones last through every play, and judge as they go. Three plays hold their sound to the limits on time.

## What a phone costs its gateway

A phone needs a ping, a few changes and their acknowledgements each second. The system calls for those take an estimated 30 to 35 µs, which is the roofline.
With 900 phones and 100 of our own clients in rooms of ten, on four shared cores, the gateway took 381 and 430 ms/s and 200 MB. It now takes 201 and 224 ms/s and 144 MB, which is still six times the roofline.

| Change | Allocations of an idle call in 2 s |
| --- | --- |
| Before | 832 |
| Skip a roster whose revision has been seen | 406 |
| Renew the token only in a pause | 368 |
| Leave early if no talker has changed and nothing waits | 259 |
| Keep the sid's tag | 239 |

The profile is now flat, and its largest part is hops between goroutines. Stepping calls from the gateway's poller would remove those, and has not been tried.

## 2,000 on one gateway

**With media this is not yet measured.** Three runs with 4,501 people overloaded the generator, and are void: the gaps' 99th percentile was 3.9 to 7.5 s, and 13 to 45 calls dropped. `scenarios/bench/livekit-gateway.yaml` now has half the people.

Without its cameras and talkers, and with two workers, two relays and one store node, it ran three times on four shared cores. Every promise held. The 99th percentile of each phone's slowest packet, in ms:

| Fault | Runs |
| --- | --- |
| Gateway upgraded | 762, 692, 733 |
| Gateway killed | 2,069, 1,880, 1,679 |
| Gateway, worker and relay killed | 2,417, 1,765, 1,675 |
