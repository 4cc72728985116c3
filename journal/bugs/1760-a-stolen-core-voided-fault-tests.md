# 1760. One stolen core voided a fault test

**Found by** a model that ran `make test-faults` while real-time processes took 30% of each core, in bursts of up to 400 ms.

**Showed as** four void runs among 16. In each the generator itself had stalled. Two had no violation, and in the others that stall accounted for every one.

**Cause.** The tests discount a standstill of the machine, and measured it with one idle process. A host stops each virtual core by itself, so that process often ran while the generator could not.

**Fix.** Each core now has an idle process too, at real-time priority, so that no server can make it late. Where that priority is refused there is none. Time is discounted only where such a process and the generator were both late.
On a quiet host nothing changes. A generator that is late for any other reason still voids the run.

**Not done.** A core that is stolen from a server alone can still fail a test. To discount every core's stops would hide true gaps on a large, busy machine, where some core is nearly always stopped.

**Since then** [one rule](../fair-verdict.md) has replaced this one, and covers a worker's core too.
