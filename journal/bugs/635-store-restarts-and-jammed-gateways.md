# 635. Twelve faults of the store's restarts and of signalling

The third release listed these together as known issues. Four are fixed, and eight are open. None loses a change. [docs/known-issues.md](../../docs/known-issues.md) tells users of each open one.

## Fixed

| Fault | Fix |
| --- | --- |
| A shard served nothing for 9 to 27 s after all its nodes had restarted | It serves takeovers after 2.8 to 3.0 s ([store-load.md](../store-load.md)) |
| Most of a shard's nodes could not get new names at once | [The runbook](../../docs/runbook.md) has a procedure for it |
| A shard waited for a node that failed while another was between a clean restart and its vote | That node now redeems its receipt at once. Only a node at a new address still has the window ([6](006-clean-restart.md)) |
| A drain cost a handshake after four restarts of most store nodes | That now takes 255 more drains ([700](700-a-drain-with-worn-keys.md)) |

## Open

| Fault | What was tried or weighed |
| --- | --- |
| Clients with a request pending redial a jammed gateway | Clients that need nothing now wait, which halved the redials. Making the others wait would hold each request behind a frozen gateway for 15 s ([82](082-redials-in-a-jam.md)). A delay of 0.9 to 2 s on the clients' side still has them send 3 to 4 times their usual packets for about 6 s, TCP's own retransmissions included ([832](832-jammed-clients-blamed-their-workers.md)) |
| A gateway that stalls across a drain makes clients redial | A client that relabelled the old owner's last feed broke P3, and was taken out again ([730](730-a-client-relabelled-an-old-feed.md)) |
| A dead worker is not replaced while all gateways and a fifth of the workers are cut off from the store | The store has nothing to tell it from a living one, with or without standbys. Nothing was built ([69](069-guard-misses-three-of-five.md)) |
| Firefox returns late from an outage | The browser delays each WebSocket after a failure, whatever the page does ([79](079-firefox-returns-late.md)) |
| Proxies with default settings add delays | Quicker redials would feed a jam, and nginx's default cannot be helped by any client. The files in `deploy/proxies` have neither fault ([88](088-proxies-defaults.md)) |
| A browser plays nothing in a slot that rolls, until its `Confirm` has arrived | Confirming first, and going back to the old SSRC, each only move the hole. Neither was built ([109](109-roll-before-confirm.md)) |
| Somebody who reaches no gateway loses her media 60 s after her worker began to stop | A standby now moves her with no gateway, if she has a pair to it. She can learn of a later standby only by signalling, and nothing else was tried |
| A shard that loses its quorum during a node's renaming stays down until all have the new `--peers` | It has since been fixed, as [bug 1089](1089-quorum-lost-in-a-renaming.md) |
## What is left of the store's

**A whole restart takes nearly 3 s at the peak.** A node must verify its log and load every room before it serves. Serving sooner would take rooms that load on demand, which is a new design of the store. We have not tried it.

**An added shard makes no room while an older one is down** (bug 2201). Only the older shard knows whether it has the name, and a guess could make a room twice, or open a saved lock.
It could hand the added shard a list of the names that it keeps, once and for all, with its highest epoch. That is a new protocol, which must also survive a restore of either shard. We have not tried it.
