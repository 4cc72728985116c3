# 1048. Hidden viewers prolonged a meeting, and could not wait for one

**Found by** models that tested an app's backend, and streams.

**Showed as** a consultation that never ended, because a viewer looked in every 20 s, so that its client walked into the next appointment. A hidden player that connected before its encoder was dropped after 30 s.

**Cause.** One clock served both the meeting's wait and the log's. Every join restarted it, and only visible people held it.

**Fix.** There are two clocks. `State.HeldOpen` says who keeps a meeting going: visible people and their guests, or hidden viewers while nobody has come. Recorders never do. The log stays for 30 s after anybody at all, so that a late copy of a hidden join finds its record.

**Test.** `TestHiddenViewersDoNotProlongAMeetingThatPeopleHaveLeft` and `TestAHiddenViewerWaitsForAMeetingThatNobodyHasComeTo` fail without it. Two more in that file guard recorders and the log.

**Cost.** A lobby screen keeps an unvisited meeting on a worker for as long as it is connected, whatever `arrival_timeout` says.

**What else was considered.** `POST /rooms` still restarts the wait of a meeting that people have left. Otherwise a temporary lock could end a second after it was acknowledged.

## A new owner began the wait again

A timeout of 45 s took 63 s when the owner was killed at 30 s, since each owner gave people a full 30 s to come back.
From room version 5 an owner logs that wait in steps of 5 s, as it does [an absence](1118-people-who-stayed-listed.md), and the next goes on from there. That costs five small entries for a meeting that ends empty.
We dropped the idea of counting from the last visit's date: it would count a time in which the room had no owner, and miss a later `POST /rooms`.
`TestANewOwnerGoesOnWithAnEmptyMeetingsWait` fails without it.
