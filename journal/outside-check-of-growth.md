# Checking new shards, cheap links, recording and LiveKit's clients from outside

## The problem

Four features were built at once, each tested only by its author, and four older ones had never been tried by anybody else.
A model that wrote none of them played each on real processes, one to a network namespace, through the interfaces that users have.
All of it ran on three cores, so it shows whether answers are right, and says little about speed.

## What was played

| Feature | Method | Result |
| --- | --- | --- |
| Fetching missed audio | The uplinks of three browsers were captured through 48 crashes | No nonce was reused. A neighbouring case was [a bug](bugs/770-a-nack-made-browsers-reuse-a-nonce.md) |
| Admission and autoscaling | Eight workers were cut to four, filled by seats or by bandwidth, and grown again | Two small finds |
| A shard's parallel load | Seven restarts of all three nodes, with up to 134 MB of log, under 1,900 scripted names and 15,000 acknowledged messages | Nothing was lost. It served again after 0.7 to 2.4 s |
| WHEP and its webhooks | 250 pion players in one room, through a kill, a pause, a drain, and a kill with no gateway. A third each then left, were removed or vanished, during another kill | The longest gaps were 127 ms of sound and 420 ms of picture. Each player had one `joined` and one `left`, with the true reason |
| Adding shards | Each name follows a script whose every answer has one right value. Commands were killed, doubled and undone among drawn faults. Either shard was then paused or founded again, and the first was restored | Held. The scripts are now [a part of the audit](../audit/README.md#adding-shards) |
| Witnesses in place of a full mesh | Sixteen faults on 12 gateways and 21 workers: before the change, after it, and with c2244db's processes mixed in | No healthy worker was failed. One that most gateways had lost was replaced after 1.8 to 2.2 s, and before after 1.8 to 1.9 |
| Recording | Each frame showed its own number, so every finished file could be compared with its list of holes. Thirteen faults with a folder, and eight with SeaweedFS | Two finds. Otherwise holes were right to about 0.3 s |
| LiveKit's clients | `server-sdk-go`, with bad tokens, each grant, numbered packets through faults, and rejoins | Four finds |

## The finds

| Find | Why its author missed it |
| --- | --- |
| A finished recording listed no hole, though 7 s of video had been lost on the way to the recorder | A hole meant silence from the worker, and sound still came |
| The same, for somebody who joined while the recorder reached no gateway | The recorder cannot list what it never heard of. The owner now does |
| A LiveKit client's data channel died for good, while it believed that it worked | It took a handoff, then a resume, and a client that publishes no track. Every client in the tests published |
| One whose gateway had lost every worker waited for ever | That looked like a store outage, in which waiting is right |
| A removed LiveKit client still heard the room while her gateway was paused | Her second peer connection was a participant of its own, which only that gateway tied to her |
| A moderator's mute was undone when her gateway restarted | Our own clients seldom join again, and LiveKit's do at every restart of their gateway |
| `lantern_store_workers_needed` said 8 for four workers and 12 for eight, with the same people | A worker's seats counted only up to its capacity |
| After half of a fleet was scaled in, new rooms were admitted up to a fleet load of 1.16 | For five minutes a worker that was stopped counts as lost, however many were |

The first six were fixed, and each fix was checked with the scene that had found the fault. One fix made a new loss: it put the recorder out though no other could take over,
which cost a track that had been whole 8.7 s. The scene still passed, since the hole was listed. So read a scene's figures after a fix, and not only its verdict.

## What the check got wrong

- It read the change that let a client relabel an overtaken feed, and found no fault. That change was withdrawn soon afterwards on another reader's objection. Reading is no substitute for running the audit.
- The first run of the audit's new part reported 2.4 s of silence. It had started its clock before the listener joined, and now starts it at her first frame.
- Three calls seemed to lose their sound while a new shard was down. With 2 s for their handshakes before the fault, none did.
- It demanded that a meeting's life be above every epoch that the last meeting's people had seen. A drain's successor can tell them of the end and begin the next meeting in the same epoch, and once did.
  Lives must now rise, and epochs never fall.
- It ran five rigs at once on three cores. The audit's new part and the upgrade from c2244db then both failed, with silences of 0.9 to 2.7 s and no loss. Each was played once more on 353b495f† with the cores to itself, and passed.
  The upgrade's longest gap was then 80 ms. That the overload caused the silences is inferred: neither rig records its own stalls, as the audit's plays do.
