# 266. A client that joined after a rotation could hold a ticket under the retired key

**Found by** a model that read `rotate retire`.

**Showed as** a resume that got no answer, in a store outage, on a gateway that had started in it.

**Cause.** Gateways' old keys are kept for as long as some call holds a worker's old key. But a resume got the ticket that its gateway had sealed when the room last moved, so a later call could hold an old one.

**Fix.** A connection's first ticket is sealed afresh, and takes the place of the room's.

**Test.** `TestATicketFromAfterARotationOutlivesTheOldKey` failed before.

**Cost.** One seal for each resume. A client with no media holds no worker's key, so its ticket can still outlive its key. It then has no media to keep either, and resumes once the store is back.
