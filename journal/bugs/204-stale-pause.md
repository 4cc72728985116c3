# 204. An older worker's snapshot kept the mark of a pause

**Found by** a model that read the fix of [48](048-unmute-after-a-crash.md).

**Showed as** a mark that outlived its unmute, in the room's rules. A successor would take it for proof that no later packet was forwarded, and could play one again.

**Cause.** 024a566 copies the mark as a field that it does not know, and its unmute leaves it.

**Fix.** Marks are dropped from a snapshot that names no history, which is one that such a build wrote.

**Test.** `TestAPauseInAnOlderBuildsSnapshotIsNotBelieved` fails without it. It was not run with the released binary.

**Cost.** A browser that is muted through a crash of such a worker may need a new handshake, as under that build.
