# A gateway in a partition

## The problem

Cut a worker and a gateway off from the other servers together, and let clients reach everything. The
store moves the worker's rooms within 0.4 s, but that gateway never hears of it. It had one rule for whose
fault a lost store was: its own if some worker had the store or no worker could be heard, and otherwise the store's.
The one worker that it could hear had no store, so it stayed ready and said "no quorum".

In `scenarios/zone-cut.yaml` (302 people, one URL, 40 s of partition) that dropped 115 calls, refused 6,175 changes, and
gave a gap p99 of 39.8 s. `TestClientsLeaveAGatewayThatIsCutOffWithTheirWorker` printed "ada is still with w2" after 2 s.
Somebody who was removed meanwhile stayed in the zombie's copy of the call.

From inside, a partition and an outage look alike, and they call for opposite things. In a partition the gateway
should turn unready and get rid of its clients. In an outage every gateway would then do so, and P7 needs them to stay.

## Options

| Option | Why not, or why |
| --- | --- |
| Close the clients' connections whenever the store is lost | In a real outage all clients circle among all gateways, and cannot confirm a slot's new SSRC. Not built |
| Believe store nodes that say that they have no leader | A zone has a store node of its own, which says just that. It is used only by a gateway that has never had a directory |
| Gateways ask each other | It needs a new mesh and a list of gateways, and tells no more than the workers' links, which exist |
| **Most workers must confirm an outage, and clients look elsewhere without letting go** | Chosen |

A majority is still a guess: three workers of four can be on the wrong side. So the two decisions were parted.
Readiness and refusals follow the majority, where a wrong guess is costly. Asking a client to look elsewhere costs only a
handshake, so that happens whenever any worker is unheard. `verdict.go` has the first, and `notice.go` the second.

| The gateway has lost the store, and | Ready | Changes | Clients are asked to look elsewhere |
| --- | --- | --- | --- |
| every worker says so too | Yes | Refused, "no quorum" | Never |
| most do | Yes | The same | 200 a second, after a first 1,000 |
| half or fewer do, for the first 3 s | No | Held, and the client is told | 4,000 a second |
| the same, later | No | Refused, "cannot reach the store" | 200 a second |
| a worker has it | No | Passed on | Only those whose own worker lacks it |

A worker whose machine refuses connections is dead, and not beyond a partition, so it is left out of the majority. Without that,
an outage and one killed worker of two would make every gateway unready. A firewall that rejects looks the same, which is why such a
worker still counts as a reason to look elsewhere.

## Details that turned out to matter

**The gateway paces the attempts, not the client.** The first sketch had one "try elsewhere" state, and back-off in each
client. Behind a balancer a third of the attempts come back to the same gateway for up to a second, so the first retries must be quick. By
arithmetic that is ten handshakes for each of 600,000 people in a real outage with one dead worker. With one message for each attempt, the gateway
keeps a budget, and the clients need no timer. `TestAnOutageWithASilentWorkerCostsFewHandshakes` holds it.

**A probe is not a resume.** A gateway without the store must turn away a client that has another connection, and must take one
that has none. So `Resume.probe` says which it is, and the refusal costs no worker anything.

**The zombie must not refuse.** It would answer "no quorum", finally, to changes that another owner could commit a moment later.
We first planned a queue of held requests in the gateway, with a byte budget and rules for order. It was not needed: the flag that tells a worker to hold a
change now means "the gateway does not know the store to be down". The client repeats the change after its next `Attached`, and the zombie's copy is fenced.

**Changes at the start of an outage.** Nobody can refuse one until an election has been waited out, so those of the first 0.9 s stay pending.
They were held in silence for the whole outage (`TestAChangeThatMeetsTheStartOfAnOutageIsExplained`: "ada is told of an outage: false"), and an admin call
waited 9.9 s. Every client now gets `Waiting` within a second. Telling only those with a request outstanding would have meant parsing each feed for its answer.
The same message carries a quarantine and its length, which the gateway learns from the `Locate` that it already made for a room without an owner.

## Result

One run of `zone-cut.yaml` on a shared 32-core machine: no call dropped, nothing refused, gap p99 723 ms and at most 948. The last
client was told of its new owner after 1.2 s, of which 0.75 s is the wait that lets an election pass unnoticed.

## Left as it was

A gateway that starts while no store node can be reached is ready, since calls must be able to resume on it in an outage.
One that starts inside a partition, or with a mistyped `--store`, cannot be told from that. It gives the true reason, and has its clients look elsewhere.

## Who answered

A cloned machine advertises its original's address. Gateways linked to it, heard keepalives, and reported nothing
(`TestAWorkerWhoseAddressLeadsToAnotherIsLost`: "the store was told []"). Keepalives now name their worker, and a link is used only after the first.
That alone has the store fail the clone, put it on probation and try it again for ever. So a worker also dials its own `--advertise` before it
listens: whatever completes a worker's handshake there is another worker. That needs no message, and works against older builds.
The store could have refused a second worker at one address, but a machine that has rebooted looks the same until its old link times out.

## Votes

Reports of unreachable workers counted connections, so one guest had four votes ("clients:5 clients_lost:4"). Counting people within a gateway would
have left one vote on each gateway, so reports carry a hash for each person, and the store takes their union.

One client behind a firewall also caused ten reports a second to every store node, for the whole call. Dropping such reports after a while would hide a
worker that nobody can reach, whose people arrive one at a time. So an unchanged report backs off to one in 5 s, says how long it is good for, goes only to leaders,
and is repeated to a new one. For three shards of three nodes that is 0.6 messages a second in place of 90.
