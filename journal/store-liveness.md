# Slow, unreachable, or without a quorum

## The problem

A worker or gateway knew one thing about a shard: whether the leader's heartbeat had come in the last 750 ms. It refused
joins and changes as "no quorum" if not. That heartbeat follows a commit and shares a link with everything else that the
leader sends, so it was also late when the leader was busy, when its link was full, and when only that one link was cut.
In the whole fleet 1.9 million changes were refused by a store that had a quorum throughout.

`TestSlowAnswerIsNoOutage` shows it with one read of 2 MB over a link of 1 MB/s. It printed "the call returned 0 bytes: the
store has no quorum, or cannot be reached".

## Who can say that there is a quorum

| Option | Why not |
| --- | --- |
| Wait longer for the heartbeat | A real outage must be refused within a second |
| Count any bytes from the leader | Covers a full link, but not a slow commit, and a deposed leader goes on sending what it had queued |
| A second connection to the leader, for heartbeats | Shares the leader's network card, and doubles its links |
| **Every node says whether Raft gives it a leader** | Chosen |

Followers' links are idle, so their word arrives when the leader's cannot, and it waits for no commit. It rides on the
keepalive that was there already, now four times a second and at each change. The time adds up as it must: Raft takes up to
400 ms to miss a leader, a node looks every 50 ms and allows 250 ms for an election, so the loss is told within 700 ms.
A node that is itself killed or paused says nothing, and its last word lapses after 750 ms.

A Raft leader that never commits would have read as slow for ever. So a node also needs to have seen a commit within 5 s.

Silence is measured in bytes, not in messages, so that one large message on its way does not count as a dead link.

## A leader that only some can reach

With the leader cut off from the gateways alone, a failed worker's rooms were claimed in 0.4 s and nobody was told.
`TestARoomMovesWhileTheGatewaysCannotReachTheLeader` printed "nobody has been told of the new owner".

| Option | Why not |
| --- | --- |
| Hand over the lead when most gateways complain | Does nothing for a minority, costs everybody a term, and goes round in circles if different gateways miss different nodes |
| Followers publish the directory | Tells of claims, but nobody could make a room, and a worker could not write |
| A follower forwards messages, and vouches for the sender's role | A second way to be trusted, and a queue with its own back-pressure to get right |
| **A follower carries the bytes of an ordinary link** | Chosen |

The tunnel runs to the leader's peer port, which the follower must reach or it would not be following. TLS runs from end to end
inside it, so the leader treats it as any other link, and `io.Copy` gives the back-pressure.

The trigger must not fire when the leader has died or is slow, or hundreds of handshakes would land on the followers in the
middle of an election. A timer cannot tell those cases apart, but the shard's clock can: a follower reports the time of its
newest commit, and the client opens a tunnel only if that is 400 ms past the last heartbeat that it heard, on a link that is silent.

### Wrong guesses

- **"Hijacking an HTTP connection is routine."** The test failed about one run in six, with an EOF in the inner handshake. The HTTP
  server reads one byte ahead while a handler runs, and had taken the first of the handshake. Answering only after the hijack
  made it fail five times in six: the hijack ends that read with a deadline, and etcd's listener sets a deadline of its own
  before each read. The request now has a body, which stops the read-ahead from starting. It then passed 18 runs of 18.
- **"A worker has one link to the leader, the one with its last Sync."** The outside audit found a healthy worker that was given rooms
  and never told. It had woken from a pause, read a follower's word before the leader's heartbeats, opened a tunnel, and left it at
  once. The tunnel's Sync had the longer way and arrived last, so the leader spoke into a closed link until the next term. The
  leader now sends on every open link that has brought a Sync, which no order of arrival can upset, and needs no numbering that
  older workers lack. A client also looks twice before it opens a tunnel. `TestAWorkerIsToldOnWhicheverLinkItKeeps` has the race.
- The test's own network held each new connection for 330 to 770 ms, to look up who had dialled it. That hid the first fault behind a second.

## A wrong list of shards

A shard with rooms refused a process that counted the shards differently, but the process went on using the others. A shard
that was added by mistake is empty and has no objection, so a second room of the same name began there.
`TestAProcessWithAnExtraShardServesNothing` printed "somebody joined through the gateway", and "/readyz says 200 OK".

Three rules close it, each for a case that the others leave:

1. One refusal closes the links to every shard.
2. The mistaken shard may answer first. So a shard that has never made a room under this list is not used until all have accepted.
   One that has is used at once, or a gateway could not start while any shard was down.
3. The right shard may be empty too. Its leader then holds newcomers to the view of its oldest worker or gateway.

The third rule has a danger: after a restart of the store, a wrong process could come first and have the whole fleet refused.
So a process that every shard has accepted says so in its hello, is exempt from that rule, and gives up only if most of a shard's nodes refuse it.

Listing three nodes as three shards needed no rule of its own. Two of them lead to followers, which tunnel to the same leader,
and that sees one process under two views.

## Nodes that the flags lack

After a shard grew from three nodes to five, a new node could lead that no worker knew, and everything was refused. Tunnels
alone would mend that, but every link would then pass through a follower, and the new nodes would hear no heartbeats. So nodes
name each other. An `--advertise` flag for the store was the exact way, and one more thing to get wrong. A node's host in `--peers`
with its own `--listen` port is right in every shipped deployment, and where it is not, the tunnel still works.

The flags may give the same node under another address, and two links to one leader would take turns with every heartbeat.
So nodes are matched by name, and until every given node has said its name, one is learnt only if the store's list is the longer.
`TestWorkersAndGatewaysFindNodesThatTheirFlagsLack` gives two nodes of five and kills both.

## Wall clocks

After all nodes had restarted, the shard's clock took the leader's wall clock. With that 2 s ahead, the next takeover's timestamps
leapt, and 2 s of video were lost. Going on from the last batch would be as wrong the other way, by the length of the outage. The
ones whose timestamps must be matched are the workers, and they have kept the time, so each `Hello` brings its sender's reckoning.
A new leader gets it too, which replaces a rule that let its wall clock add up to 100 ms at every change.
`TestShardClockRunsOnThroughARestartWithWallClocksAhead` printed "the shard's clock leapt 2s" with the reckoning left out.

## Idle links

Every node sent every link four keepalives a second, the leader ten heartbeats more, and TCP answered each. Packets a second between
one node and 60 idle workers, both ways, with TCP's own and the UDP probes (`ss -ti`, at an MTU of 1,500, one run each):

| | Leader | Follower |
| --- | --- | --- |
| The first release | 4,430 | 3,760 |
| Workers watch each other, and send a heartbeat every 150 ms | 2,060 | 1,480 |
| Keepalives only on demand; the leader's heartbeat as the reply to a worker's | 1,310 | 1,100 |
| A follower gets one heartbeat a second | 1,400 | 405 |
| A link gets one in three of the leader's heartbeats | 1,350 | 390 |
| Workers' heartbeats are 200 ms apart, and each has a reply again | **1,050** | **400** |

A follower's word matters only when the leader's is missing. So a client asks for it: once a second to keep the link, and every 125 ms
once the leader's heartbeat is overdue, which has it fresh before the leader's lapses. A node still announces a lost quorum at once.
A follower learns of a silent worker from its observers or the leader, and then asks the worker itself, so no verdict waits for the rare heartbeat.

The aim was a quarter of the first release's, and the leader is at 24%. One in three was a wrong guess for workers. Without a reply to each heartbeat
Linux takes the connection for one-way, and acknowledges at once, so three packets for each heartbeat stayed three. Only rarer heartbeats could bring the
leader lower. They cost 50 ms in the verdict on a worker that is lost together with its observers.

An idle node's CPU fell less, from 0.47 cores to 0.18 on the leader and from 0.40 to 0.11 on a follower, with the change of engine included.
It is nearly all waking up, which is dear on that virtual machine.

`scenarios/store-standstill.yaml` stops the leader for 200 ms eight times, all nodes twice, and then leaves the leader 30% of its CPU.
In one run no worker was blamed, no room moved and nothing was refused. Two of the ten stops cost an election.

Rarer heartbeats had a price that I missed at first. They are also how a worker knows how far the log had got, which shows up a store whose disks have
all gone back. That blind spot had grown from 100 ms to 300. Every answer is now preceded, in the same packet, by the number of the commit that it follows, so there is none.
