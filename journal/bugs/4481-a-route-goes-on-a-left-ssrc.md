# 4481. A route goes on an SSRC that its client has left (open)

**Found by** the simulator's tap, once it [read the routes in the media](4093-a-late-route-undid-a-change-of-ssrc.md).

**Shows as** a few packets on a talker slot's previous SSRC, after a crash in a store outage, to a client with no gateway. Each holds a route, so no player gets it, and the index on that SSRC still rises. But P5 orders a slot by the pair (SSRC, index), and that falls.

**Cause.** The slot moved in the outage, so the log has only its previous SSRC. The successor [reaches her there](2817-dark-after-an-outage.md).

## Why no choice of SSRC mends it

A page is handed only packets on SSRCs that its description names. That leaves a successor three kinds.

| SSRC | Why not |
| --- | --- |
| Her present one | The log lacks it. Her receiver reports name it, but its whole index space is the old owner's, which may still run. Any index there could break P4 |
| A fresh one that she foresees | Its range depends on how many claims she has missed, and she has three receivers to guess with. A page that guessed wrongly would stay dark, and one of the last release does not guess at all |
| One outside the slots, for routes alone | It needs a block of indexes in the log for everybody, and a receiver or a negotiation in each page. Pages of the last release would still need the left SSRC |

Only the last could work. We weighed it by reading and did not build it: it changes the index scheme and costs every client something, to spare packets that harm nobody.

A second look tried to do without the block, and found two more ways that fail.

| Way | Why not |
| --- | --- |
| One fixed SSRC for routes, whose indexes follow from the count of claims | A receiver's first packet must have an index below 65,536, and the count leaps past 1,024 when the store begins a new history. A successor cannot know whether she has moved, so every page would also have to wait 1.2 s and turn to that SSRC |
| The old owner leaves every 256th index of an unlogged SSRC to its successors | Players would count those as lost for the whole outage, and two successors would need indexes of their own |

## The checkers' excuse

The tap used to pass any packet that held a route on any lower SSRC. It now passes none. It only marks a regression as an offer if all of these hold for every packet of that epoch on that SSRC:

- It is on a talker slot, and has no transport-wide number.
- Its route has a proof of succession, and asks for the confirmation of an SSRC above the one that the earlier epoch had reached.
- Its index is above all that were sent on that SSRC before.

| Checker | Excuses an offer |
| --- | --- |
| The end-to-end tests | Never |
| The seeded simulation | If the log lacked the higher SSRC, and at every one of those packets the store had been down and the client had no session |
| `lantern sim` | If the slot moved within a second of an outage, and the successor had not attached the client by the first packet, nor 250 ms before the last |

The excuse was at first wider than the bug in two ways, and both are closed. Offers that went on after her resume were dated by the first. And the seeded simulation asked only for an offer's form if a zombie reached the higher SSRC afterwards.

With no excuse at all, one case of the seeded tests fails: the outage of 150 s in `TestACrashAtTheEndOfAnOutageNeedsNoGateway`.
The slot's media can also go on a left SSRC for a round trip, after a resume that was out of date. No checker excuses that.

**Tests.** `media.TestARouteGoesOnNoSSRCThatItsClientHasLeft` is expected to fail. `tap.TestOnlyAnOfferOfAHigherSSRCIsSetApartOnALeftOne` and four plots in `check` hold the excuse's limits.
