# What goes in a room's log, and when it is checked

## The problem

A worker orders 700 changes a second and must not wait for each commit before it decides the
next. A client must learn the fate of each request exactly once, across crashes of its worker and
its gateway. And a returning client must get every event that it missed, from an owner that may
never have seen it.

## Options

| Option | Why not |
| --- | --- |
| Log the request, and judge it when it is applied | An entry's meaning then depends on the state before it, so serving history needs a snapshot as old as the history. A successor would replay 50 to 80 s of log on the path of the gap, in place of 0 to 30 s |
| Keep a committed state and a speculative one | Twice the memory and twice the load time |
| **One state that runs ahead; effects wait for the commit** | Chosen |

None was measured; the choice followed from one fact. An owner's entries commit in order or the
owner is fenced and thrown away, so the speculative state never needs an undo. Entries are decided
facts, and history before the snapshot is decoded only if somebody asks for it.

Rejections are entries too. So there is no acknowledgement message and no table of past answers: the
feed is both, and resuming it recovers them.

The client picks its own resume secret and sends it with the join. That makes a repeated join
recognisable with no further id, and the log holds only its hash.

## Wrong guesses

- **"A retry can never be refused, since its first attempt may yet commit."** In a ten-minute outage,
  four changes sent within 10 ms of a gateway's death were retried elsewhere and stayed pending for
  500 s. A gateway cannot refuse them, but the owner can: earlier owners are fenced, it remembers its
  own refusals, and a client that has reached a later owner drops this epoch's messages.
- **"The state that runs ahead is good enough for things that are not promises."** The layers that
  publishers are told to send were computed from it. In an outage a proposed switch never committed,
  the layer that the slot still played was turned off, and three viewers froze for 535 ms.
- **"A repeated join is always recognised by its secret."** Not once the participant has left. An
  isolated gateway delivered one late, and it took effect twice. The state now keeps the spent secrets.
