# 2040. A stall silenced a quiet viewer

**Found by** models that ran the end-to-end tests while 30% of the CPU was stolen.

**Showed as** `TestAViewerThatSendsNothingOutlastsItsRelay` failing in 1 of 25 runs, because the viewer turned to TCP, and `TestACallSurvivesItsWorkers/go-2` in 1 of 8, with a drain's gap of 615 ms.

**Cause.** In those two runs a worker's loop had stood still for 399 and 319 ms. P3 has such a worker send to nobody until it hears from them.
The first test's viewer sends nothing at all. The second's receives on a connection of its own, which sends only reports and checks, so we infer that the worker waited for the next of those.

**Wrong guesses.** Bug 1662 needs a client that is not behind a relay. A relay's own wait after a stall begins at 500 ms.

**Weighed.** A worker could go on sending to relayed clients, since the relay shuts an old owner out. But a relay that is cut off does not, so that would weaken P3.

**Change.** The tests were wrong. A round with such a stall now proves nothing, and another takes its place, so each relay's kill and five drains must still meet the bounds.
For the viewer, only his own worker's count of stalls voids a round. He stays on UDP, and a bound of 1 s replaces the one that his turn to TCP gave.
A drain is void only if a worker has logged 300 ms or more, and a core was stopped then for over half as long. It is still held to 2 s.

**A second cause.** The viewer's test then failed in 1 of 30 runs, with two audio frames swapped. We infer that they went through two relays, one of which was handing over to the other. No promise covers the order of such packets.
In that test alone, a frame of sound may now fill its own hole behind up to 25 others. A repeat, a wrong timestamp or another epoch still fails.

**Both changes to the tests were undone.** The viewer's test let sound come up to 25 frames out of order, and both played a round again after a stall, so they were not as strict as before.
The two tests stand as they were.

## The fix

A worker that wakes asks the store in place of its clients. Each partition with somebody silenced logs a checkpoint, empty if need be. Only the room's owner can commit one, so its commit shows that the room was not taken during the stall, and everybody is sent to again.
A checkpoint from before the stall does not count, though its answer may come afterwards.

| Other options | Why not |
| --- | --- |
| Send each client an ICE check | It is a packet for each person where this is an entry for each room. An ICE-lite worker has no credentials for a check, and a client that has moved still answers one |
| Trust a relay's answer | A relay that is cut off knows no better |

In a store outage a worker still waits to hear from each client.

**Tests.** In `TestAWorkerThatStalledAndKeptItsRoomSendsToASilentListener` she heard nothing before. `TestOnlyACheckpointFromAfterAStallEndsTheSilence` fails if any commit counts. That rule has no mutant, since we found no schedule in which the simulated store's answer waited out the pause.
