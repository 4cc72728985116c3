# 1134. Behind a relay, a handoff hid a browser's new address

**Found by** a model that changed browsers' addresses around faults.

**Showed as** 3 s of silence, where the change of address alone cost 0.8 s.

**Cause.** A sign of a new network makes the SDK restart ICE at the next silence. A handoff cancelled that, since a new owner brings a restart of its own. A relayed transport gets none.

**Fix.** Behind a relay the suspicion outlasts a handoff, and a resume raises it. In the Go client, [doubt about the path](1063-a-check-is-not-a-path.md) outlasts a handoff too.

**Cost.** A relayed browser whose gateway and worker fail together may restart ICE for nothing.

**Test.** `src/media.test.ts`.
