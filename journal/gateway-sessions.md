# The gateway's session machine

## The problem

Whether a change may be refused is the subtlest rule in the product, and it lived in a type with eight flags, woven with locks, timers and socket calls.
It could not run from a seed, so the seeded simulation had a stand-in that repeated part of it and refused nothing. Large rooms had two costs as well.
A takeover sent one message each way for each person, and each join sent the whole roster over the link: by arithmetic 1.4 GB when 3,000 people
with 256 bytes of attributes join.

## The shape

`internal/gateway/session` has a `Room` and its `Session`s, with five states. It takes the time with each input, and says when it next needs a tick.

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How do effects leave it? | Three small interfaces: the host, a channel to a worker, a client | Effects returned as data, as in etcd's Raft. One event for 1,500 people would make a list of 1,500 effects, only to walk it again |
| What runs it? | A lock and one timer for each room | One loop for the gateway would put all successors' answers in one queue. A loop for each core needs sockets and links to move between loops |
| What is the unit? | The room | A machine for each session cannot batch, share a roster, or hold a crowd's news on one timer |

A channel belongs to one connection of a link. The first sketch kept a room's subscription across a redial. In the moment before the room heard of the loss, a new session
could then have attached under a number that the link had forgotten, and missed events with no sign of it.

## What crosses a link

- **Resumes** go in batches of 256, and come back as one message with the shared fields once. A worker says in its first keepalive whether it takes them.
- **A roster** is kept at the gateway as encoded pieces, by id. In a rush every update is an addition at the end, so all joiners' sockets share one buffer that only grows,
  and nothing is copied until TLS encrypts it. We first meant to send a byte-level difference against the last roster, which needs no knowledge of the room. The owner already
  had each piece encoded, so pieces were less work for both.
- **An event** crosses once, with the list of its sessions. We had planned a named group in place of the list. By arithmetic the lists of that whole rush are 7 MB, against the rosters' 1.4 GB,
  and private events, readers and sessions that are catching up would each have needed the list anyway.

## In the seeded simulation

The real machine passed 600 seeds at once, and every mutant is still caught. It made 43,546 refusals there, and none of them later committed. Two things had to change around it.
The model client took a message of epoch 0 for a stale one. And the gateway refuses so promptly that workers were left with 5% of the refusals, so every other gateway
there is slow to judge the store, and the schedules in which a retry overtakes its first attempt switch its judgement off.

## When something is full

| What is full | Lossy message | First attempt | Retry, and anything else | Join |
| --- | --- | --- | --- | --- |
| The client's rate | Dropped | Refused | Not read until it can be paid for | |
| The room's share of the link | Dropped | Refused, with a time to retry | Not read until there is room | Waits at the gateway |
| The gateway's CPU | Dropped from 50 ms behind | Waits its turn | Waits its turn | Refused when 500 ms behind, after 3 s of being behind. Never a retry |

Not reading is the only brake that is both safe and bounded for a retry: it may have committed, so it cannot be refused, and no further `Attached` is due, so it cannot be dropped.

The first rule for joins looked only at the present delay. Nine gateways that shared three cores then refused 20 joins in a passing stall, at the start of a run that was well within capacity.
Another such run refused 9 for "no quorum": gateways had started a second before the store, had rightly judged it down, and so were ready; some heard of its first leader 0.6 s after the others.
A gateway that has never had a shard now waits 5 s for it, unready, and holds joins meanwhile.
