# Journal

One file for each design decision: the problem, the options with their numbers, and what failed.
[bugs/](bugs) has one for each bug: who found it, its cause, its fix and what that cost. [One entry](bugs/890-open-bugs-and-their-tests.md) lists the open ones with their tests.
These are records of their day. A commit that is marked † was rebased after it was measured, so the history does not have that hash. [docs/](../docs) describes the product as it is.

## Twenty to read first

These are the decisions that the rest builds on, in the order in which to read them. The first six explain the product. Of the others, read those for the part that you will change.

| | Decision | What it settles |
| --- | --- | --- |
| 1 | [Packet indexes across owners](index-scheme.md) | How a successor goes on with the same keys, and never repeats an index |
| 2 | [What goes in a room's log](room-log.md) | What survives a worker, and what is kept out so that the store can keep up |
| 3 | [Resuming a call, and the epoch gate](resume.md) | What clients do at a handoff, and why a zombie cannot reach them |
| 4 | [Deciding that a worker has failed](failure-detection.md) | Who may say so, without failing healthy ones |
| 5 | [Standbys](standbys.md) | How media moves to the next worker with no signalling |
| 6 | [The lossless drain](drain.md) | What one owner hands to the next in a planned move |
| 7 | [A room is a replica, and its owner is parts](replica.md) | Where the rules of rooms live, apart from their effects |
| 8 | [One name, many meetings](meetings.md) | Why a late request cannot act on the next meeting |
| 9 | [Final answers](final-answers.md) | When a request may be called refused, and when it must stay pending |
| 10 | [One committed cluster version](cluster-version.md) | What a new feature must wait for, so that an upgrade can roll back |
| 11 | [Raft directly, in place of embedded etcd](store-engine.md) | What the store is made of |
| 12 | [Restarting a store node on any disk](store-rejoin.md) | Why a node catches up before it votes |
| 13 | [Generations](generations.md) | How epochs and keys stay safe when the log may have gone back |
| 14 | [Health apart from scheduling](health.md) | How evidence about a worker becomes a state that placement acts on |
| 15 | [The cost of a forwarded packet](data-plane.md) | Why the packet path is written by hand |
| 16 | [All of a worker's cores, through one port](all-cores.md) | How loops share the rooms |
| 17 | [The relay](relay.md) | How a client that knows nothing of handoffs survives one |
| 18 | [LiveKit's clients](livekit.md) | How a gateway speaks for a foreign client |
| 19 | [A cluster in virtual time](simulation.md) | How most bugs are found |
| 20 | [Telling the machine's gaps from lantern's](fair-verdict.md) | What a test on real processes may excuse |

## Safety

- [Packet indexes across owners](index-scheme.md)
- [What goes in a room's log, and when it is checked](room-log.md)
- [A room is a replica, and its owner is parts](replica.md)
- [The worker as three packages](worker-packages.md)
- [One name, many meetings](meetings.md)
- [Rooms that outlast their meetings](saved-rooms.md)
- [Joins and resumes that come late](late-joins.md)
- [Who may read an event](readers.md)
- [Decisions that hold](decisions.md)
- [A room that cannot fill its log](room-budget.md)
- [Room versions: when a new build may write new entries](versions.md)
- [One committed cluster version](cluster-version.md), [version 5](version-5.md) and [version 7](version-7.md)
- [Final answers](final-answers.md), and [what an admin call is for](what-a-call-is-for.md)
- [Replays after a crash](replays.md)
- [Stopping an owner that cannot hear the store](zombies.md)
- [Trusting no publisher's clock](timestamps.md)
- [Wrong clocks in the seeded simulation](wrong-clocks.md)
- [Bounding what a participant's packets can cost](hostile-media.md)

## Failure and handoff

- [Deciding that a worker has failed](failure-detection.md)
- [Failing a silent worker in 70 ms](quick-verdicts.md)
- [Workers that run, but badly](sick-workers.md)
- [A kill that took 3.4 s](link-stall.md)
- [Where rooms go](placement.md)
- [Health apart from scheduling](health.md)
- [What placement must remember, and what servers must be told](standing.md)
- [What a takeover waits for](takeover.md)
- [Keyframes, and the publisher's throttle](keyframes.md)
- [Rolling slots ahead of a crash](rolling-ahead.md)
- [Standbys](standbys.md), [why there are two](two-standbys.md), [choosing them](choosing-standbys.md), [detours](detours.md), [routes in the media](routes-in-the-media.md), and [what is left to do after the claim](after-the-claim.md)
- [Parity for distant people, and for the first keyframe after a crash](parity.md)
- [Fetching what went to a failed worker](fetching.md)
- [Five ways to resume video on lossy links, and where each millisecond of a crash goes](viewers-in-doubt.md)
- [Where a crash's time goes at full size, what each change gained, and what standbys cost](crash-milliseconds.md)
- [What the slowest 1% meet after a crash, and what was done for them](slowest-percent.md)
- [A worker that only its clients have lost](lost-by-its-clients.md)
- [Where an upgrade's gaps come from](upgrade-gaps.md)
- [Where the main job's time goes, on separate machines](where-the-time-goes.md)
- [The lossless drain](drain.md)
- [Drains and changes, at the size of the fleet](drain-at-scale.md)
- [Resuming a call, and the epoch gate](resume.md)
- [Round trips in a join and a resume](round-trips.md)
- [Calls without signalling](presence.md)
- [A gateway in a partition](partitions.md)

## The store

- [Raft directly, in place of embedded etcd](store-engine.md)
- [Catching up, and commits in flight](store-catch-up.md)
- [Loading a shard's rooms](store-load.md)
- [Naming a history](store-histories.md)
- [The ids of stores and disks](store-identity.md)
- [Disks from both sides of a restore](store-branches.md)
- [A node proves its disk after a crash](store-marks.md)
- [Waits that follow the round trip](regions.md)
- [When a leader is lost with a worker, or is starved](leader-and-worker.md)
- [Owners hand their rooms back after a loss](roll-call.md)
- [The list of shards, committed in every shard](shard-list.md)
- [A command gives each shard its place](shard-place.md)
- [Adding a shard under calls](shard-growth.md)
- [Generations: fence after every comparison, and guess nothing](generations.md)
- [Changing a shard's members](store-members.md)
- [Damaged disks](store-damage.md)
- [Large commits, and disks that are slow or full](store-disks.md)
- [What a leader sends, and when](store-flow.md)
- [Where an acknowledgement's time goes](store-acks.md)
- [Room logs in etcd](store-layout.md)
- [Slow, unreachable, or without a quorum](store-liveness.md)
- [Restarting a store node on any disk](store-rejoin.md)
- [Reading the store against etcd's source](store-review.md)
- [A quorum that is slow](store-slow-quorum.md)

## Gateways and the admin API

- [The gateway](gateway.md)
- [The gateway's session machine](gateway-sessions.md)
- [Sockets without goroutines](gateway-sockets.md)
- [What a gateway spends beside 300 workers](gateway-cost.md)
- [A gateway that is behind](gateway-overload.md)
- [One room's share of a gateway](one-copy-of-events.md)
- [The admin API under real use](admin-api.md)
- [A key for each customer](app-keys.md)
- [Counting bytes through crashes](usage.md)
- [Backups](backups.md), and [a restore by dates](restore-by-dates.md)
- [Drains with a deadline, and piles of rooms](deadlines.md)
- [Roles, the waiting room and hidden participants](roles.md)
- [Quality, one person's story, and recording](support.md)
- [Recording: finding a recorder, fencing a woken one, and keeping sound in step](recording.md)
- [Layouts for recordings: who composes, names in any script, and what nine people cost](layouts.md)
- [LiveKit's Egress on top of recordings](egress.md)
- [Agents: who has a job, and how a gateway finds one](agents.md)
- [Sending no silence: DTX, and a gate for noise](silence.md)
- [Breakouts: one log's decision, and a sealed pass](breakouts.md)
- [A move's destination decides first](invitations.md)
- [A pass is copied, and never merged by dates](copy-and-never-merge.md)
- [One record for each identity](one-record-for-each-identity.md)
- [Who measures a freeze, and how a summary outlasts a worker](summaries.md)
- [Webhooks that arrive, or say that they did not](webhooks.md)
- [Failures that looked healthy](operating.md)

## Overload and cost

- [Keeping a lost host's load spare](admission.md)
- [One estimate of cost, and one back-off](room-costs.md)
- [Joins in a rush](rushes.md)
- [A stall must not become a jam](jams.md)
- [Links on demand, with a few witnesses for each worker](witnesses.md)
- [Cells](cells.md), [requests on a shared grid](request-grid.md), [a change, hop by hop](hops.md), [one whole cell on one machine](one-cell.md), and [planted gaps](planted-gaps.md)
- [Room for three times the busiest hour](three-times.md)
- [Who loses what when a loop falls behind](shedding.md)
- [Sharing a link among rooms](links.md)
- [What a room may put on a gateway's link](room-links.md)
- [What a join costs, and why the DTLS handshake is our own](join-cost.md)
- [What a session costs a worker](worker-cost.md)
- [What a session costs in packets, and in the generator](client-packets.md)

## Media

- [The cost of a forwarded packet](data-plane.md)
- [The media plane as a package](media-plane.md)
- [Taking the codecs out of the forwarder](codec-formats.md)
- [VP9, AV1 and thumbnails](codecs.md), [for recorders, WHIP and WHEP](recorded-codecs.md), and [what a whole meeting costs in bytes](bytes.md)
- [How near a packet's cost is to its roofline](packet-cost.md)
- [All of a worker's cores, through one port](all-cores.md)
- [One viewer's change of layer](layer-changes.md)
- [The socket](sockets.md)
- [A bound on each pass of a loop](turns.md)
- [Fitting video to a downlink](bandwidth.md)
- [A screen on a thin link](screens.md)

## Clients

- [The relay](relay.md)
- [WHIP and WHEP](whip.md)
- [LiveKit's clients](livekit.md), and [its room service and webhooks](livekit-server.md)
- [A LiveKit client's call moves between gateways](moving-calls.md), [acknowledging only what has committed](acknowledging-commits.md), [new keys within a call](renewed-keys.md), [simulated phones](simulated-phones.md), [their scalable VP9](scalable-vp9.md), and [what an ordinary app expects](livekit-features.md)
- [Frozen relays and gateways](frozen-processes.md)
- [The browser SDK](browser.md)
- [Keeping a gateway, and finding another](client-signalling.md)
- [Joining again, without the last meeting's ids](client-rejoin.md)
- [Samples without a time or a level, and a true gap](client-samples.md)
- [The user's own network, devices and windows](own-network.md)
- [Never the wrong person in a tile](tiles.md)
- [Sound and pictures in the SDK: more talkers, stereo, levels, rotation](hearing.md)
- [Galleries: adding slots under the same keys](galleries.md)
- [Older browsers](older-browsers.md)
- [End-to-end encryption](encryption.md)

## Testing and measuring

- [Reading the code against its libraries, the RFCs and browsers](assumptions.md)
- [The outside audit](audit.md)
- [Relays, pauses and keys in the audit](audit-of-broadcasts.md)
- [Every promise, the check that covers it, and its result](last-check.md)
- [Stored meetings that are compared by their answers](meeting-fixtures.md)
- [The baseline](baseline.md)
- [What the fixes since 024a566 cost](cost-of-the-fixes.md)
- [The checker and the load that it judges](checker.md)
- [Making a fleet affordable, and what large runs broke](fleet.md)
- [Checking upgrades, and faults in a row](mixed-faults.md)
- [The benchmarks up to the first release](performance.md)
- [A cluster in virtual time](simulation.md)
- [The simulator's cluster and runner](simulator.md), and [naming the last people](naming-the-last-people.md)
- [Measuring what people see](what-people-see.md)
- [Simulated clients that send like browsers](simulated-browsers.md)
- [A cheaper generator](generator-cost.md)
- [Mutants that survive renames](mutants.md)
- [Checking billing, routes, scalable VP9 and the new handshake from outside](outside-check-of-billing-and-codecs.md)
- [Trying to break the fixes of bugs 600 to 616](outside-check.md)
- [Checking new shards, cheap links, recording and LiveKit's clients from outside](outside-check-of-growth.md)
- [Checking the first stages of version 6 from outside](outside-check-of-version-6.md)
- [Checking agents, cells, parity and the last fixes from outside](outside-check-of-agents-and-cells.md)
- [Every promise of version 6, what checks it, and what was tried by hand](outside-check-of-every-promise.md)
- [Reading the code against S3 and the payload formats](specifications.md)
- [Keeping the probes in step](probes.md)
- [The order of the tests, and their queue](test-stages.md)
- [Telling the machine's gaps from lantern's](fair-verdict.md)
- [The field's words](names.md)
- [A manual that can be read](manual.md)
- [Figures of earlier builds](earlier-figures.md), and [of overload](overload-figures.md)
