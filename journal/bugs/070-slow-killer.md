# 70. A room that killed its owners slowly was never quarantined

**Found by** a model that tested overload. The journal had it as a known weakness.

**Showed as** a small fleet whose workers died in turn without end.

**Cause.** The rule for slow deaths weighs a room's row against chance, and was off in fleets under eight workers, where the same rooms meet every failure too easily.

**Fix.** There it holds too, after eight deaths in a row. A dead worker's rooms are placed in the order of their suspicion, so the likeliest killer gets the emptiest worker.

**What failed.** With the rule merely switched on, `TestUnluckyRoomsNeverWait` failed: small innocent rooms were placed last, always on the fullest worker, and so met every death that was drawn by load.

**Test.** `TestARoomThatKillsSlowlyIsQuarantinedInASmallFleet`.

**Cost.** A small fleet pays for eight crashes first.
