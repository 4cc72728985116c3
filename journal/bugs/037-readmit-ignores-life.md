# 37. A readmit ignored `?life=`

**Found by** a model that tested the admin API.

**Showed as** a late call for one meeting that lifted a removal of the next.

**Cause.** A readmit must work between meetings, so it skipped the check for an ended meeting, and with it the check for a later one.

**Fix.** It skips only the first. A call with no `?life=` is bound to the meeting that its gateway found, like any other. The bug's other half, ended rooms in `GET /rooms`, has its cause in the store, and goes with bug 53.

**Test.** `TestAReadmitIsForOneMeeting`. `api/readmit-life` was wrong, and is right.

**Cost.** A readmit that crosses a meeting's start gets 404, and can be made again.
