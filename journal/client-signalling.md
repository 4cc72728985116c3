# Keeping a gateway, and finding another

## The problem

Both clients closed a gateway's connection after one missed pong, and then dialled one gateway at a time,
with a timeout that doubled. Each had its own numbers. Three things went wrong.

- Behind one URL the next dial often landed on the same frozen gateway. With two such picks the Go client was
  back after 6.9 s (`TestABalancerThatPicksASilentGatewayTwiceCostsUnderTwoSeconds`), and both browsers after 7.8 s.
- A gateway that was only slow lost all its clients, and got their handshakes instead.
- To damp that, the Go client trusted the next gateway for 600 ms and then 1.2 s, for 30 s. A second fault paid for the first.

## What we do

The connection is kept until another gateway has accepted a WebSocket. Dials overlap: the oldest runs for 8 s, and a
second is replaced whenever it is overdue. `docs/protocol.md` has the numbers, and a test in each client reads them from there.

| Change | By itself |
| --- | --- |
| Overlapping dials | Two bad picks cost under 1.4 s, from 6.9. A first dial of 5 s gets in after 5 s, from 20 |
| Keeping the connection | A gateway that stalls for 30 s with no other in reach loses no client, and each makes at most 11 dials |
| Late pongs count toward the round trip | Possible only because the connection is kept. It replaces the 30 s of extra trust, so each gateway in a row is left after 300 ms |

In real browsers, with the workers keeping whoever sends SRTP or SRTCP, calls outlived 50 s without signalling in Chromium and
Firefox, quiet listeners too, and 50 s behind a `confirm()` dialog in Chromium. A change was acknowledged 10 to 625 ms after that ended.
A quiet Go client sent no SRTCP at all, so it now sends an empty report at each beat while it has no signalling.

## Options

| Option | Why not |
| --- | --- |
| A short timeout on serial dials | A slow link never gets in |
| Any number of dials at once | Seven handshakes in 8 s from each client, at gateways whose trouble is handshakes |
| Cancelling the oldest dial | On a slow link it is the one about to succeed |
| Moving only once the new gateway has attached | Right for a probe, where the old connection works. For a silent one, a client whose room has no owner would never move, and never be refused |

## What we got wrong

**Keeping the connection is not enough on a slow link.** The first version had no growing patience at all. An old SDK test, "a roster
that takes three seconds to arrive", failed: a large message holds up the pong, a new dial is quick, so the client moved, asked for the
roster again, and did so for ever. The Go client had the same loop and no such test. Patience now doubles, but only over connections
that never answered a ping once attached, so that it does not outlast its cause.

**Browsers cannot race one URL.** RFC 6455 allows one handshake to a server at a time, so the second dial would wait behind the hung one.
We did not try it. The SDK closes the hung dial first. So its very first dial to a lone URL gets 3.3 s, as nothing is known about the link.

## Proxies

`TestGatewaysRestartInTurnBehindAProxy` and `TestAGatewayAndAWorkerFreezeBehindAProxy` run nginx 1.22 and HAProxy 2.6, with two
gateways and eight listeners. Three runs each, on a shared machine; one for the old client.

| Client | Configuration | Signalling within 2 s of each restart | Sound after a gateway and the owner freeze |
| --- | --- | --- | --- |
| Old | Plain round robin | Neither proxy | Over 2 s behind both |
| New | Plain round robin | nginx never, HAProxy in 1 of 3 | 1.6 to 1.9 s |
| New | `deploy/proxies` | Always | 0.62 to 0.84 s |

So the client alone just keeps the promise, by luck of the picks, and the configuration gives the margin. No client can cure nginx's
default: it lets one request in 10 s through to a gateway that has failed, until one finishes, and a WebSocket does not finish.

Open-source nginx has no health checks, and its read timeout cannot be short, since it also covers the open WebSocket. So each request
first makes a subrequest for `/readyz`, with a 200 ms timeout, and goes to whichever gateway answered. `least_conn` looked attractive and is
wrong: clients leave a frozen gateway, so it soon has the fewest. Both configurations fall back to any gateway when none is ready, or a
fleet that was merely slow would be shut off altogether.
