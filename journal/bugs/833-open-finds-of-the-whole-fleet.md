# 833. What the whole fleet showed, and is not fixed

These are from its [three runs](../fleet.md#the-whole-fleet-with-standbys). We did not reproduce any on one machine at the time.

| Find | Seen | What we know |
| --- | --- | --- |
| A tile had no picture for 21 to 31 s | Four viewers, in the first run's warm-up | It began while joins jammed the network, and outlasted that by 15 s. Three ended with a keyframe within 1.2 s of the moment when people began to change layers. Neither a narrow downlink for 2 s nor stuttering gateways and store nodes brought it about. [Repeated jams](1761-jams-were-taken-for-a-policer.md) do, and that is fixed |
| A starved leader needed five tries to hand over | The first run | Each try ended its term, and held changes for 400 to 600 ms. Raft gives a transfer 200 ms, and that leader's commits took 330 to 440. [Bug 831](831-the-write-gap-collapsed.md) may have been why. [Since mended](../leader-and-worker.md#a-starved-leader), as is most of the next |
| A starved node won an election, and handed over at once | The first run | That doubled the wait after a leader's kill, to 1.1 s. Elections take no account of starvation |
| An innocent room was quarantined | One of 40,000, in the third run | When twelve workers were killed it went from one of them to another, and a third died under it 30 s later. The first two deaths had one cause, and counted as two. This is [fixed](1472-an-innocent-room-was-quarantined.md) |
| Jammed clients can make a new worker report itself unreachable | The second run | That pauses all drains. It should be rarer since [bug 832](832-jammed-clients-blamed-their-workers.md), as such clients' rooms no longer gather on the emptiest worker |
| An upgrade filled the gateways' network | The third run | Their machines went from 70,000 packets a second to 100,000, with up to 17,000 retransmissions. In the first run the same upgrade added a tenth. We do not know whether [bug 830](830-shards-overfilled-an-empty-worker.md) or the noisier machines made the difference |
