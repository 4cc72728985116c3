# 4681: a crashed gateway's clients jammed the gateways that were left

**Found by** a run of `limit-two-faults.yaml` on separate machines. A zone was killed with 30,000 sessions. Two of the other four gateways each dropped 80,000 packets, and changes waited for 8 s.
Those two also reached their limit on open files.

**The rig.** 3,100 people without media used three gateways, each in a network namespace behind a router of its own. Its queues passed 5,500 packets a second each way, and held 2 s toward the gateway and 0.15 s from it.
That is 4.2 times the calm rate, as on those machines. A zone's gateway, two workers and store node were killed. The fix's time for each client was made ten times as long, since the network was a tenth.

**The cause.** A crash resets every connection in the same instant, and every client dialled at once. That burst fell together with the takeover's, and the queue passed 300 ms.
From there the jam fed itself: TCP repeated each segment, each request drew a ping, and each dial drew another. At 4,500 packets a second, 1,000 displaced people became 20,000 dials, and the queue never emptied.

A resume was also dearer than it need be. It took 12 packets at the client and about 4 on the link, where 8 and 2 would do.

**The fix.**

- A gateway tells its clients over how long to spread their dials if it is lost: 125 µs for each client, up to 1.2 s. So a small gateway's clients still dial at once.
  Only a client with a standby waits, and a request or a stall of its media ends the wait.
- Such a client's further dials back off from the first, and it gives a gateway that has just accepted it 1.2 s for a pong.
- An `Attached` says which report and which standby the owner has, so a resume repeats neither. The browser SDK's report rode on a ping already, and still does.
- After a takeover the Go client's report waits for its own beat, in place of all coming after 1 s.
- A room is not told that somebody's quality is unknown for the second in which she changes gateways. News that only turns unknown into good waits, as a newcomer's did.

| Three runs of each, in turns | Ack p99, ms | The slowest | Longest queue, s | Packets in 11 s, thousands | Dropped | Clients' and workers' retransmissions |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,252, 3,564, 3,654 | 6,031, 6,414, 6,794 | 0.8, 0.9, 0.9 | 176, 184, 188 | 6,628, 6,233, 6,071 | 8,103, 9,716, 10,075 |
| All but the later report | 850, 813, 928 | 1,812, 1,829, 1,855 | 0.1, 0.2, 0.2 | 113, 117, 118 | 679, 547, 433 | 1,735, 1,695, 2,051 |
| All, with that report at a random time within the beat | 604, 428, 423 | 1,280, 968, 944 | 0.2, 0.1, 0.1 | 109, 104, 104 | 0, 0, 0 | 780, 478, 465 |
| **All, as committed,** later and on a busier machine | 631, 545, 760 | 1,568, 1,351, 1,711 | 0.2, 0.1, 0.2 | 113, 108, 116 | 193, 116, 445 | 1,213, 781, 1,654 |

The parts were first tried as switches in a throwaway build, once each, with a spread of 1.5 s.

| Only | Ack p99, ms | Packets, thousands |
| --- | --- | --- |
| Nothing | 3,686 | 193 |
| Patience | 2,982 | 170 |
| Fewer and later reports, confirmations and qualities | 2,916 | 176 |
| Both | 2,638 | 170 |
| The spread | 1,520 | 147 |
| The spread and patience | 1,253 | 144 |
| All three | 505 | 119 |

**Its tests** are in `client/spread_test.go` and the SDK's `session.test.ts`, with `TestTheSpreadOfRedialsGrowsWithAGatewaysClients` and `TestAChangeOfGatewayCostsTheRoomNoMessages`.

**What it costs.** After the crash of a gateway with 10,000 clients, somebody who asks for nothing hears the room's news up to 1.2 s later. If her next gateway is frozen, she leaves it after 0.6 s in place of 0.3.
After a takeover, the quality of somebody without media is unknown for up to 9 s in place of 2. Older clients, and LiveKit's, still dial at once.

**Tried, and not kept.** Twice the patience for dials gave 440 ms against 505, and would double the wait behind a frozen gateway. A ping only after 1.2 s of an unanswered request saved most of the remaining retransmissions,
but finds a frozen gateway 0.9 s later. Slower accepts were not built: the SYN, its acknowledgement and the upgrade come at any pace, and a dial that waits draws another.

**The jam has moved, and is not gone.** At 3.5 times the calm rate the fixed build has an ack p99 of 4.3 to 5.0 s, and is calm after 10 s. At 2.8 times it is still jammed after 11 s, and one or two rooms move needlessly.
At 3.5 times, a spread three times as long gave 2.2 s. A ping after 0.9 s with a shorter wait gave 6.2, or 3.4 if a late answer also made the client patient. Each was one run, and none was kept.
Most of what is left is the changes themselves, TCP's repeats of them, and the takeover's routes. So a gateway's network needs over four times its calm rate.

**A wrong guess.** We expected the repeated dials to be the cause, since they were a quarter of the packets. They follow the jam, and patience alone cured little.
A frozen zone never jammed this rig, because its clients find out one by one.
