# A LiveKit client's call moves between gateways

## The problem

A call lived in one gateway, with its DTLS and SCTP. So a resume at any other gateway, a gateway's upgrade and its crash each made the client join again.
Four people had 4 to 7 rejoins in one release. Others saw them leave, open RPCs and streams failed, and a change of network lost up to a third of the reliable packets ([bugs 2213 and 2041](bugs/2213-a-resume-worked-at-one-gateway.md)).

## The options

Only the last was built. The figures of the second are from an earlier trial with a bare server, and the rest is from reading the SDKs for JavaScript, Rust, Go, Swift, Android and Flutter.

| Option | For | Against |
| --- | --- | --- |
| Pass the resumed WebSocket on to the gateway that has the call | No state moves | It does nothing for a stop or a crash. The tunnel through the owner would need its own retransmission across handoffs |
| A new handshake under a new certificate, as LiveKit's server does | Every layer starts afresh, on libraries | New SRTP keys, so media stops for about 200 ms. The 6 or 7 messages in between were lost, and Firefox got nothing through |
| Keep DTLS, and restart SCTP | Media never stops, and pion can do both | A restart drops what is in flight, and `livekit-client` keeps no copy of what it has handed to SCTP. A live call would first have to fall quiet, which a phone that has just changed its network cannot. It would still need the first option |
| **Keep DTLS and SCTP** | The client notices nothing but a resume, whatever its stack. One mechanism serves a roam, a stop, a crash and a freeze | No library gives SCTP's state away, so the data path is our own: about 900 lines |

**A wrong guess,** in [the first design](livekit.md): that the state had to be resumed at a record number which the log makes unique. A TLS 1.2 GCM record carries its nonce, apart from its number. Each gateway counts nonces from a random start,
so a state may be resumed any number of times, in a store outage or after a lost log. Record numbers matter only to the client's replay window, and that is what shuts a woken gateway out.

## The design

The client's token carries a sealed summary of the call: the stay's secret, the record keys, SCTP's tags and ceilings, her tracks, her slots and her position in the feed. It is sent ahead of each description that changes it.
The gateway that gets a resume opens a session with it, and asks the last gateway for the call, through the owner.

| | The last gateway answers | It does not |
| --- | --- | --- |
| The roster and subscriptions | Come with the answer, so this works in a store outage | Come from the owner |
| SCTP toward the client | Goes on exactly | Skips to the summary's ceilings by a FORWARD TSN |
| SCTP from the client | Goes on exactly, with half-received messages | Waits for a packet with the next number, or for a retransmission, to learn where it is |
| Her packets | Those that had not committed are handed over | Her SCTP repeats them, because a packet is acknowledged only once it has committed, or after 150 ms |
| Packets for her | Go on from an exact position | Are read again from the summary's position. Each has its log position as its number, so her SDK drops copies and reports the last |

The successor's request counters leap by 2^32, and its first request changes nothing. Once that has committed, the room takes all of the old gateway's requests for decided, and the feed has shown which of her packets got in. So the log has no new kind of entry.

**Why not acknowledge only what has committed, always?** That would make a crash lose nothing. But a message can be larger than the client's congestion window, and would then never become whole. And without gap reports, each loss would cost a timeout.

**What failed.** The first version asked for a resume as soon as its gateway began to stop. The Go and Rust SDKs resume within a millisecond, the balancer had not noticed the stop, and they join again after one failed attempt.
So a stopping gateway now waits 1.5 s, and still prepares the token with which a rejoin can fetch what it misses. After a crash only a balancer that retries can help.

The successor at first took any chunk that came twice for the client's oldest open one. pion probes with its newest, so older ones were acknowledged unseen. A repeat now counts only if a later chunk has come too.

## What a crash can still lose

The first of these is [gone](acknowledging-commits.md), and with it the rows above on SCTP from the client and on her packets.

- Packets that had been acknowledged and had not committed: those of a store outage or of a burst of over eight, and the start of a large message. An SDK that still has them repeats them.
- The Go SDK neither drops copies nor reports what it has had. It gets only what the owner never sent to the last gateway, which seemed better than copies. After a kill that is nearly all, and after a freeze nothing from before its resume.
- A client that never gets the successor's token, and resumes a second time with the old one, joins again. Its first SACK shows that it is beyond the ceilings.

## Results

Chromium, behind HAProxy and a relay, on four cores:

| Case | Before | After |
| --- | --- | --- |
| Three gateways are upgraded under four people | 4 to 7 rejoins, and gaps of 0.9 to 1.2 s | No rejoin, 49 ms of sound (40 at rest), none of 1,665 packets lost |
| They are killed | A rejoin each | No rejoin, 64 ms, none of 1,251 lost |
| An RPC and a text stream through an upgrade | Both failed | Both whole |
| A new address | 4 rejoins of 4, 77 packets lost | None of 3, none of 741 lost |
| 7 s without a network | 3 of 3, 141 lost | None of 2, none of 732 lost |

With all four SDKs, a gateway's kill, stop and freeze each stopped media for under 100 ms, which is no more than at rest. Before, a kill cost 0.4 to 2 s. Twelve handoffs of each kind with no relay had no rejoin, where half were before.
A worker, a gateway and a relay that were killed together cost 67 to 101 ms, against 338 to 2,485. [docs/livekit.md](../docs/livekit.md#recovery) has the figures, also for 2,000 clients on one gateway.

Chromium and Node were measured again at 328c88bc3, two tests at a time on four cores of a busy machine. Nobody joined again. These are the ms without media, and the manual has the worst of each:

| Fault | Chromium | Node | Node's test alone |
| --- | --- | --- | --- |
| A gateway is upgraded | 52, 52, 53 | 88, 147, 151 | 66, 65, 68 |
| It is killed | 61, 52, 58 | 92, 137, 166 | 82, 96, 85 |
| A worker, a gateway and a relay are killed | 102, 80, 80 | 66, 89, 74 | Not run |

A client costs a gateway 87 KiB among 2,000. It was 340 KiB among 60 with pion's SCTP and DTLS, which is not like for like: among 100 it is now 139 KiB. Nothing has been tuned for CPU.

## A pure state machine

A call now takes a time and some inputs in `step`, and returns when it is next due. Its timers are a sorted list, and a takeover has steps too. Five files are the shell, which [the gateway's poller](simulated-phones.md#calls-without-goroutines) now drives, and a test keeps clocks, goroutines and channels out of the others.
It stays in one package with its shell, since it shares the hello and the socket's queue with that. Its tests need no `synctest` any more.

One test plays seeded crashes, handovers, outages and loss against a model of the room, with late requests of dead gateways. 300 seeds take 40 s. It found [bug 2660](bugs/2660-a-skip-releases-a-later-packet.md) at once.
[Simulated phones](simulated-phones.md) put these clients into `lantern sim` and the audit.
