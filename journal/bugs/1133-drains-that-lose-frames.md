# 1133. Drains that lose frames

**Found by** a model that compared the known issues with the brief. It is a group, and **part of it is still open.**

**The audit's two seeds no longer show it.** Their finds were fixed as [700](700-a-drain-with-worn-keys.md) and [710](710-a-track-over-its-limit.md). We played both again on four cores of a crowded machine.
The audit has five more plays now, so a seed draws the same rooms, but another order of faults.

| Seed | Drains that moved calls | Longest gap in one | Packets lost in them | Verdict |
| --- | --- | --- | --- | --- |
| 3917741027 | 10 | 115 ms | None | Void: 55 gaps of bystanders, each within the clients' own lag |
| 2150615254 | 12 | 162 ms | None | Broken by the false alarm below, and otherwise void, with 355 such gaps |

**The false alarm.** With every gateway paused, only 6 of 45 streams came back from a kill. That is not promised within 10 s of a store outage, and the store's log shows a leader again only 9.3 s before the kill.
The judge had missed that outage, since one of the two absent nodes had been stopped and not killed. This check now counts such a pair (`TestAStoppedNodeMakesAnOutageOnlyWithAnotherThatIsDown`).

**Open.** We did not try drains of HD rooms on busy workers, which need a machine that does nothing else. They have no marked test.
[Bug 87](087-losses-around-handoffs.md) shows why a packet that is late across a drain cannot always be saved, and has its marked tests.
