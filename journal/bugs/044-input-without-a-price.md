# 44. Input that nobody was charged for stalled a gateway

**Found by** a model that tested the clients' protocol, and one that put the system under stress.

**Showed as** three things. One TLS connection with no token, which sent 15 `KeyUpdate`s after each byte, held up all pongs for seconds. 200 sockets that sent Ping frames
and read nothing took a gigabyte. One participant was read at 8 MB a second, with costly requests that a last field turned into lossy messages.

**Cause.** The limits counted what came out of TLS, the frame parser and the protobuf decoder, and the work was in those. Each Ping queued a Pong.

**Fix.**

- A stream has a *ration* for each turn, below TLS: 16 KiB from the socket, whatever they hold. The poller's runner also yields after 2 ms.
- After each turn the socket charges those bytes, and 64 for each frame, and reads nothing until that is paid. A message that was put off is charged each time that it is decoded again.
  An attached sender has 512 KiB a second, and any other connection 16 KiB.
- At most 16 Pongs wait, and the oldest gives way.

The rate lies well above what the limit on messages lets through. So a first attempt still gets a quick `LIMIT`, and an app that sends
a cursor a thousand times a second has the excess dropped, and its pings are not delayed.

**Test.** `TestInputThatIsNoMessageIsPaidForToo`, `TestAClientThatPingsAndNeverReadsHoldsLittleAndIsCutOff`, `TestSlowJobsDoNotKeepThePollerFromPolling` and
`TestAllOfASendersConnectionsAreReadAtOneRate` failed before. `TestARationEndsATurnAndLosesNoInput` is for the ration. No test sends real `KeyUpdate`s, and the probe
is now closed for its silence before it reaches them.

| Probe | Before | After |
| --- | --- | --- |
| `client/long-turn` | Pongs took 4.1 s, and a join 17 s | 4 ms and 23 ms |
| `client/pongs` | 4,935 KiB a socket | 30 KiB |
| `stress/lossy-flood` | 8,429 KiB a second, 1 core, others' acks 179 ms | 511 KiB, 0.09 cores, 6 ms |

**The other messages.** We then went through each kind that a client can send.

| Message | What bounds its cost |
| --- | --- |
| `Request`, of any change | The time that the owner measures ([42](042-owner-backlog.md)) |
| `Join`, `Resume` | The sender's rate of connections ([45](045-one-token-takes-a-gateway.md)) |
| `Resume` with a sound ticket and a wrong secret | **Nothing did.** Each counted as proven and lingered for 5 s, so one ticket filled a gateway's files. Such a connection can now be shed (`TestResumesThatFailWithASoundTicketKeepNobodyOut`) |
| `Report` | **Each new path wrote a line to the log,** 200 a second. Now one a second (`TestReportsOfNewPathsDoNotFillTheLog`) |
| `Confirm`, `Reach`, `Ping`, lossy | Constant work, within the sender's rates |

**Cost.** One token bucket for each turn that reads.

**Later.** Before its upgrade a connection was still read as fast as it sent. It now has 64 KiB a second below TLS, after a burst that holds the largest request and that each valid admin token renews.
`TestAConnectionIsReadSlowlyUnlessItShowsAnAdminToken` fails without it.

A sender's limits stay those of one gateway. They protect that gateway, and sharing them would take a store, which gateways must work without. What she costs her room through all of them together is charged by its owner ([42](042-owner-backlog.md)),
which also applies her limit on lossy messages again, and keeps four of her connections at most. So more gateways buy her nothing at a worker, and at each gateway only one sender's share.
