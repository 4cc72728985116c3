# Stopping an owner that cannot hear the store

## The problem

A worker that is cut off from the store, and not from its clients, does not learn that it was replaced. It sent to those who had moved until their consent ran out,
after 10 s. It cannot simply stop when it loses the store, because media must outlast an outage. In `TestAZombieStopsWithinASecondOfAMove`,
51 datagrams arrived in the second second after the move. Now none do.

## Options

| Option | Verdict |
| --- | --- |
| A lease | Breaks P7 |
| The client tells its old owner | Any participant could then stop a room |
| **The client carries a proof from the successor** | Sealed under the workers' key, for one room, with the epoch. One client's move stops the whole room. A page sends it only [once something has been taken away](bugs/1049-a-relay-let-out-an-older-epoch.md) |
| A shorter consent timeout | A listener who is sent nothing says nothing for 5 s |
| **Stop for a viewer whose feedback has ended** | Covers browsers, one viewer at a time |

Only a successor to a crash makes a proof. After a drain the old owner must go on, as a relay or as the fallback in an outage. The proof also holds the
claim's time: epochs belong to a shard, so a proof kept from before a change in the number of shards could otherwise outrank a live owner.

The second rule counts only time in which a viewer is sent packets, only for one who was giving transport-wide feedback, and only while the worker has no store.
Its 800 ms outlast three rounds of a browser's slowest feedback. At 600 ms, two lost reports in a row would cut a healthy viewer off in an outage, about every 100 s at 5% loss, by arithmetic.
Any packet from the viewer undoes it, and so does a nominating check. A plain check does not, since a browser that has moved may go on checking its old pair.

The first version of the test passed on the old servers. Both clients had moved, so the zombie had nothing to forward. The publisher's signalling is now cut, and she stays behind.

## Who stops whom

Two things must hold at once. A removed person is not heard through a replaced owner, and an owner does not stop while nobody else can serve its people. No timer can give both.

- The room's state lists the earlier owners that the log does not show to have stopped: the last 8, for an hour. A drain's first entry shows that. No decision reads the list, so it needs no room version.
- Each new owner sends them a notice, from half a second on. They only pass its claim to their gateways, which may be cut off too. A gateway in an outage that cannot reach the new owner comes back.
- The notice becomes an order to stop once a gateway has brought the new owner a join, a resume or a change, or the meeting has ended. Nobody is removed or muted without one of those.
  The list also marks the owners that a later event has overruled, so that the next owner gives the order at once. A model that reviewed the design found that gap.
- An order that is not answered is also given to 8 gateways at each attempt, to pass on. They may have a way there that workers lack.
- A drained owner with no handoff under way repeats a `Release`, which the store answers with the newest claim. It stops if that is not its drain's, and some later owner has written an entry. This covers workers that cannot reach each other.

Time-outs do not count as decisions, since they are what an owner that no gateway reaches does to a healthy call.
