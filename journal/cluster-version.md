# One committed cluster version

This replaces the choice in [versions.md](versions.md).

## The problem

The store used to infer what could be written from the workers that happened to be alive. A room took the oldest of their versions, rose at certain decisions,
and was lowered again if an operator killed every newer worker. Three releases could run side by side, so the store, the gateway and the room each guarded against two older builds.
Those guards left nine known issues, among them packet indexes that were used twice and removals that lapsed. Each was a case in which an older build decided something that it could not enforce,
and most could not be closed, because the older build gave no sign of what it had dropped.

Inference also knew only of workers. The next changes (disks' ids, generations, the list of shards) alter what store nodes write and what gateways must understand.

## Options

| Option | Verdict |
| --- | --- |
| Keep inferring, and add gateways' and store nodes' versions | A rollback would end when the last process restarted, with nobody deciding it. A process that is down for a minute would count as upgraded |
| Commit the version by itself once all have been new for a while | The same, only later. It also takes away the soak that operators want before the step that cannot be undone |
| An operator commits it | Chosen. It costs one command for each upgrade. The first design turned this down for that cost, and paid about 3,000 lines of code and tests to avoid it |

## How it works

- The version is in the header of every batch. A shard at version 3 writes the old format, byte for byte, so a rollback needs no conversion. A finished upgrade writes format 5, which the last release refuses to read.
- Rooms use the same number. An owner raises its log on loading it, and at the start of any turn in which the cluster's version is higher. So a decision never meets an old log, and no room is ever lowered.
- `lantern upgrade finish` first asks every shard which older servers it knows, and changes nothing if there is one. Each leader checks again as it commits.
  A store node that does not answer counts as older, since it could not read the log if it came back with the old binary.
  A worker or gateway counts until its link has been silent for 5 s. We first waited for the link to be closed, which let a dead machine hold the command up for 30 s.
- The leader's heartbeat has a new field for the version. We could not reuse the old one: a leader of the last release fills that with the workers' common version,
  which becomes 4 as soon as the workers are upgraded.

## Telling old builds apart

| Sender | How it is known | Refused |
| --- | --- | --- |
| A worker of any release | It has always stated its version | Below 3 at once, and 3 after the finish |
| Any process of the first two releases | Its TLS handshake lacks the protocol name that the third added for renewing certificates | At once, in both directions: workers and gateways do not use such a store node either |
| A store node of the first two releases | Its status lacks a field that the third added | At once: a node of this build does not join it, and says so |
| A gateway, store node or tool of the last release | It states no version | After the finish |

The design review held that gateways of the second and third releases could not be told apart, since their hellos have the same fields. Our first answer was a suffix that the third adds to a gateway's name.
We also believed that store nodes of the second release embedded etcd, and so could not meet this build. They do not. One of them could have led workers of this build, which no longer
guard against a leader that names no history. The handshake covers both cases. We checked the refusals with the released binaries.
A refused gateway of the first release takes the refusal for an outage: it logs the reason, stays ready, and can let nobody in.

## Old clients

A client of the first two releases does not say which stay its next join continues. The room used to keep a list of such clients, with four known holes.

| Option | Verdict |
| --- | --- |
| Refuse every join without `age_ms` | The protocol's manual asks for that field only in a repeat, so programs that follow it would break |
| Let them in, and never tell them to join again | Chosen. It is one check where the gateway ends a session, and so covers every source of `REJOIN` |

A repeated join without an age counts as 49 days old. It still finds its earlier copy's stay, and otherwise starts nothing.
Our first attempt gave such a join the false reason that its identity had joined elsewhere, which a seeded schedule caught. Its age now counts as a guess.
A resume is known as old if it has neither `life` nor `position`. `life` alone would have been wrong for present clients in a meeting that the first release began, which has none.

## Old data

Replay of versions 1 and 2 moved into `internal/room/legacy.go`. The stored logs cover joins, removals, guests, grants and attributes, but no era, and no room with thousands of departures.
So we replayed 3,000 random logs of versions 1 to 3, with those too, before and after the move. Every state was the same.

## What it costs

- One command for each upgrade, and no rollback after it.
- Clusters of the first two releases upgrade through the last one, or stop and start on their data.
- An old client's call ends where a present one would join again by itself: after 30 s away, after a lost feed, or if its first join goes unanswered.
