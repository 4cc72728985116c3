# A gateway acknowledges only what has committed

## The problem

A client's SCTP forgets a chunk once that is acknowledged, and LiveKit's SDKs keep no copy of what SCTP has taken. A gateway [held its acknowledgement](moving-calls.md) for at most 150 ms or eight chunks, and not at all within a large message.
So its crash lost what was in hand. Three people in Chromium each sent 50 packets of 2 KB a second, and gateways were killed in store outages of 3 s: 600 of 8,902 deliveries never came.
The successor also had to guess where her SCTP was, by three rules, which was a suspect in [bug 2517](bugs/2517-a-data-channel-stood-still-after-three-crashes.md).

## The options

Only the last was built. The others fell to reading dcSCTP and pion's SCTP.

| Option | Against |
| --- | --- |
| Acknowledge whole, committed messages only | A stream's packets have 15 KB, Chromium's first congestion window 12 KB, and after a timeout it has one packet. The message would never become whole. With no gap reports, each loss costs a timeout |
| Report fragments in gap blocks, and take that back after a crash | RFC 9260 allows it, but neither pion nor dcSCTP in Rust sends such a chunk again |
| Have the owner keep the client's datagrams, which pass through it anyway | The client notices nothing, and it works in an outage. But a host's loss takes worker and gateway together, and each drain would have to carry them |
| **Acknowledge what the log has, and log raw chunks where a message cannot commit yet** | Some bytes are logged twice. Her lossy packets share the congestion window, so in an outage they wait behind her reliable ones |

## The design

Each message that a call asks for has a *mark*: the TSN, stream and SSN from which a successor would read on. Requests go as a chain, so no mark commits before an earlier message is decided.
When nothing is under way and a chunk has waited for 25 ms, it goes into a *note*, which is a private message to herself. That covers the start of a large message, chunks behind a lost one, and packets behind a number that her SDK will repeat.
An empty note moves the mark past copies and refused packets. Her feed brings marks and notes back, and only then is a chunk acknowledged. A successor reads them by the same code, and her token's position stays before the oldest note that is needed.

Lossy chunks are acknowledged at once, so the client may be beyond the mark. But the chunk that begins the marked SSN has nothing reliable before it, and one such chunk places the successor exactly.
A planned handover goes the same way, and only adds the chunks in hand, to spare her a timeout. So the list of inherited packets, the wait for packets without numbers, and the three guesses are gone.

**Two guesses are left.** A predecessor may have reported lossy chunks beyond a gap, and the client will neither repeat nor skip those. If only lossy ones follow, the successor gives the gap up after 128 reports and 5 s,
and only if it lies before the first lossy chunk that came here. If the next SSN then shows a loss, or a gap holds reliable chunks up for two minutes, she must join again. Logging lossy chunks too would be exact, but would cost commits at every loss.
The other is that a chunk which the client [keeps repeating](bugs/3140-a-large-lossy-packet-stalled-a-successor.md) is its oldest. That one is made only if the room's owner cannot say how far a predecessor had acknowledged.

In a long outage a few chunks are kept in her token instead, and acknowledged, or [Firefox would end her call](bugs/2663-a-long-outage-ended-firefoxs-call.md).

Chromium sends four packets for each SACK, and widens its window by one. So a commit is reported in steps of two chunks, and beyond a gap in steps of one, since three reports start a retransmission.

## Results

Chromium on four shared cores, one run each. Three people sent through three rounds, and in each but the first row every gateway was killed in turn.

| Case | Before | After |
| --- | --- | --- |
| 2 KB packets, and a kill in a store outage | 600 of 8,902 lost | None of 8,866 |
| 2 KB packets, while a worker drains | None of 6,688; the slowest took 5.8 s | None of 10,542 in five rounds; 3.8 s |
| 15 KB packets at 5% loss | None of 630 | None of 630 |
| 60 KB packets, and a worker is killed too | Not run | None of 312 |
| A file of 5 MB, beside another run | 1.5 s | 1.1 and 1.7 s |
