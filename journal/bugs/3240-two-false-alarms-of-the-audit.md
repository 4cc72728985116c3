# 3240. Two false alarms of the audit

**Found by** full audits on three cores, with seeds 801023118 and 3423056270.

## History that seemed to be dropped early

**Showed as** `history` broken, with a position that was first seen 45.7 to 47.2 s before it was dropped. Seed 3143205413 had shown the same, and was not traced.

**Cause.** The judge took every position for committed at most 2 s before a client first heard of it. In both runs that came within 2 s of the gateways' return from `lose-gateways`, and all had been dead for 6.7 s.

**Fix.** A position is dated by the room's last news before those 2 s. That needs no knowledge of the fault. It is as strict in a busy room, and looser by the length of a room's silence, which is under a second in the audit's rooms.
Another model read the change. `TestAPositionMayBeAsOldAsTheSilenceThatItWasSeenAfter` has the limits, and the doctored record is still caught. The two records were not judged again.

## A log that seemed to end halfway

**Showed as** millions of findings about the largest room, among them acknowledged changes that its log lacked.

**Cause.** In the record of 801023118, every read of that log from 358 s on had run into the audit's own timeout of 1.5 s. The log was 8 MB of JSON, and the last good read took 1.2 s. It had not been trimmed for three minutes, which we put down to people who vanished at a crash, and are owed their history for five.
The other seed showed the same findings for the same room, and we did not open its record.

**Fix.** Those reads may take 5 s. If an audit reports this again, look at the answers to `GET /log` first.
