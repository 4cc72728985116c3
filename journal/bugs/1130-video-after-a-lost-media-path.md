# 1130. Video came back seconds late when a worker lost only its clients

**Found by** a model that wrote a scenario with HD cameras 80 ms away, and cut one worker off from its clients.

**Showed as** no video for 2.7 to 3.4 s in the release. [Quicker reports from clients](../lost-by-its-clients.md) had since brought the move to 0.55 s, but video still took 1.7 to 1.8 s.

**Cause.** Such a room is moved by a drain, and a drain assumed that nothing had been lost. We logged each NACK that the successor could not answer.

| What happened | Fix |
| --- | --- |
| Viewers lacked the last frame that the old owner had sent. A drain hands over only 300 ms of packets, so the successor lacked it too, and ignored their NACKs. A Go client then waits a second before it asks for a keyframe, and Chromium three | A NACK for a packet that the drain left behind counts as a request for a keyframe |
| The successor asked each publisher for all that it had missed. That took another 0.4 s, and any keyframe waited behind it in the publisher's pacer | A camera that was unheard for 280 ms before the drain, and comes back with a hole, starts from a keyframe. A crash has the same limit |

A screen is still repaired, since its keyframe costs more. So is an encoder that may ignore requests.

| Gap p99, in ms, on four shared cores | Before | After |
| --- | --- | --- |
| The scenario that showed it, or a shorter copy | 1,753, 1,710, 1,815 | 845, 775 |
| The meetings of `real-storm.yaml` at a tenth of their number, with this fault | Not run | 943 |

**Rooms of two.** A larger run had moved some of these 2.3 s after the rest. Its logs were gone, and we found two ways in which that happens. A room moves only when two of its people have lost the worker, or most of all that worker's people have.
Somebody who talks and receives nothing was slow to say so.

- The Go client took feedback for a flow only if it came every 150 ms, and that on sound comes every 250. It then waited for two missing reports, which takes 2.8 s.
- A browser's sound gets no feedback, so the SDK waited for the next ICE check to fail. It now asks for a probe when one of the worker's reports is missing.

In a call of two Chromiums with one talker, the listener's gap was 2,170 to 2,753 ms in three runs. It is now 860 to 1,501 ms in five of seven runs, with Chromium or Firefox talking.
The first three ran before we mended the test's link, as below, so the two sets are not strictly alike.

**Still open.** The other two took 2,484 and 2,894 ms, and the talker ended on a relay. We take it that the listener turned to a relay first, so that the room stayed. The talker's own turn waits for two missing reports.
A shorter wait would gain about 0.5 s, and put more people on TCP for good after a short loss, so we left it. "a talker who is sent only reports knows of a lost path within two seconds" is expected to fail.

**What failed.** Our first probe made every talker in the browser tests seem lost. Their link changes the worker's port, so the SDK found none of its traffic in the statistics. A browser that has never counted any now asks for no probe.

**Tests.** The three in `internal/media/rescue_test.go`, `TestATalkerWhoHearsNobodyReportsASilentWorker`, and "a browser that gets only the worker's reports asks for one probe when they stop".

**Cost.** The frames of the outage are no longer delivered late, so a recorder that lost the worker lacks them. A browser that receives no media asks for one probe for each report that its network loses.
