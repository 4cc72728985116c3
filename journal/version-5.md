# Cluster version 5

## The problem

Commit 9f26f971 was released with version 4. LiveKit's clients, recording, encryption, moves, added slots, summaries and the adding of shards were then built behind that same number.
Beside the release they would have been on at once, and a worker of the release would have dropped their state from its snapshots. The test of stored data had been taught to overlook three fields that now replayed differently.

## The decision

All of that waits for version 5, as does every fix that changes how a log replays. The test of stored data compares those three fields again.

Only the release runs beside this build, so the mode of version 3 had to go. What becomes of data that is still at version 3 or below?

| Option | Verdict |
| --- | --- |
| Refuse to open it | Every release's data must open |
| Keep running at version 3 until the finish | It keeps [bug 1016](bugs/1016-an-unfinished-upgrade-saved-nothing.md), and two dozen conditions |
| Read it as version 4, and write that from the first batch | Chosen. The release can still run on it, so a rollback to that stays possible |

## What went wrong

- The first test for store nodes that are too old refused the release too: see [bug 1248](bugs/1248-running-nodes-looked-too-old.md).
- `lantern upgrade finish` printed "Version 4" and succeeded when it reached a gateway of the release. It now fails, and says to upgrade the gateway.
- Most of the leader's transcript tests turned out to run at version 3, and so without standbys. Eight of them now expect what a real cluster sends.
- A worker of the release ignores new fields in a client's request, where this build would refuse them. A model that tested the upgrade found two such cases, bugs 1249 and 1250.

## Left

`shards/layout.go` and `shards/identity.go` still accept a store of version 3, since their tests' fake stores are of that version. Several flags of `Hello` are read by no build that may run beside this one.
