# Leads of a review of the checkers

**The probe `api/model` fails.** The probe is stale. All 27 flags of one run were a 200 for the removal of a guest, which [bug 28](../bugs/028-admitted-guest-untouchable.md) made the rule.
A copy with that rule, and with demotions that hold against older tokens, took 9,343 steps under 26 faults with no flag.

**The probe `client/chaos` once saw position 10 after 62.** It predates `Attached.missed`, whose messages lie before the roster's position. That run's logs are gone, so this is the likely cause and not a proven one.
A copy that allows only messages from since the client's join, and demands them all, met some and passed two runs with 9 new eras.

**Snapshots' newer fields might change how versions 1 and 2 replay.** 1,200 random logs with time-outs, crashes, drains and eras, written by 024a566 or b017cd2, replayed under both to the same state in every field that 024a566 knows.
None crossed into a second history of the store, where keys differ by design. That release drops the new fields of a state, and carries those of a member, which stay true.

**`keepingFloors` might itself break P4,** and so make three mutants look caught. `TestEachRuleIsNeeded` now plays it alone, and nothing breaks.
