# Three packages for the worker

## The problem

`internal/worker` had 6,400 lines in one package. Every part of a room's owner could reach the whole process through one pointer, and the links between workers called into the owner's parts by name.
The seeded simulation was 4,400 lines of that package's test files, so no other package could use it.

## The split

| Package | Has | Sees of the others |
| --- | --- | --- |
| `worker` | The process: links, heartbeats, the queue of joins, and routing to owners | The methods in `owner/inbox.go`, sessions, and the hub |
| `worker/owner` | One room under one epoch | `owner.Host`, which lists all that it may use |
| `worker/handoff` | Links and streams, rounds of pre-copies, and evictions | Two interfaces of three and four methods. It imports neither of the others |
| `seeded` | The simulation and its schedules | Exported names only |

The two ends of a drain stayed in `owner`. We meant to move them, but they change the owner's phase, its people's relays, its demands and its sessions.
That would have been an interface of some twenty methods with one implementation. Only the transfer of pre-copies moved, as a small state machine that returns the next step.

Some schedules look into an owner, or bring about a moment that no message can. We weighed two ways to keep them:

| Option | Result |
| --- | --- |
| Keep those schedules in the owner's tests, and import the simulation | Nearly every name of the simulation would be exported, and its 60 helper methods would become functions. Not built |
| **Keep all schedules in `seeded`, and give the owner one small file for it** | Chosen. `owner/inspect.go` has nine methods that the product never calls |

## How we knew that nothing changed

A seeded run has a digest of the time of every event and the size of every message. We took the digests of 48 runs before the split and after it.
At first all but one differed, because the simulated workers had lost their certificate's fingerprint. With that mended, all 48 were the same.

## Words

| Was | Is |
| --- | --- |
| standing | a shard's status |
| history, of a log | retention, older records, backfill |
| history, of the store | lineage |
| admission queue | join queue |
| life | a meeting's id, or a timeout |
| stay, sleeper (in the simulation) | participation, absentee |
| `successor`, `predecessor` | `outgoingDrain`, `incomingDrain` |

Names in messages and in stored data did not change.
