# 4130. A browser with no gateway took no detour, and kept to a codec that a newcomer could not play

**Found by** a model that tested pictures and sound with real browsers.

**Showed as** no media either way for as long as both gateways were down, once a browser had lost its route to the worker. And a publisher with no gateway went on sending VP9, so a newcomer or a recorder had no picture of her for 15 s.

**Cause.** Each of these waited for a word that only a gateway brought: the answer to a probe, the warning that she is not heard, `Playable` and `Demand`.

**Fix.**

- While no owner serves its session, the SDK goes by the silence alone. It asks for a detour once nothing has come from any worker for 1.2 s, or 1.5 s if only reports were coming, and repeats that every 2.2 s.
- The routes that an owner posts in the media now carry `Playable`, each `Demand` and `unheard_ms`. Both clients follow the first two. The Go client sees for itself that it is not heard.
- Both clients ask the second standby too, if the first leads nowhere. Otherwise somebody whose detour failed would need a gateway to hear of the next one.

**Not chosen.** Clients could fall back to VP8 whenever they lose their gateway. That would cost every viewer two keyframes at each gateway's crash.
Browsers could ask the standbys in turns. But a restart gives up the pair to the one that it leaves out, which may be the one that takes over.

| Longest gap in sound with no gateway, in one run on four busy cores | Chromium | Firefox |
| --- | --- | --- |
| The route to the owner is lost | 1,659 ms | 1,599 ms |
| Then that to the first standby too | 1,761 ms | 1,637 ms |
| Only the way up is lost | 2,145 ms | 2,700 ms |

The second row was 4.2 and 4.9 s while a failed detour was first tried again by itself.

**What failed.** The change made `client.TestAStandbyThatIsPostedPastAFrozenGatewayIsChecked` fail in 2 runs of 5. Its owner answers no routine check, and it took a detour by the second standby for a new pair. It now tells the two apart.

**Cost.** A publisher's posted route grows by about 15 bytes. A browser whose owner is dead, with no store and no gateway, restarts ICE every 2.2 s. Somebody who asks both standbys takes one of each one's 256 detours.

**In doubt.** "slots move to fresh SSRCs in a store outage, and again at a crash at its end" failed in one of three runs with this fix, on a busy machine: 6,592 ms against 5,500. That was not traced.
A takeover that waits out the new leader's guard comes at about the time of the browser's second restart, which may delay it. A short form of that test was played side by side with and without those restarts, eight times each.
With a prompt takeover the last person heard again after 2.0 to 3.2 s, and 1.7 to 3.1 s without. With the owner dead for 2 to 3 s of the outage it was 1.5 to 3.6 s from the outage's end, and 1.9 to 5.0 s without. So that neither shows a cost nor rules one out.

**Tests.** "needs no gateway to find a standby that it reaches" and "needs none to learn that it is not heard" in `sdk/js/test/detour.test.ts`, "a publisher with no gateway follows what the others can play, and what they watch" in `codecs.test.ts`,
`client.TestAPublisherWithNoGatewayFollowsTheWishesInAPostedRoute` and `client.TestAClientGoesByTheSecondStandbyIfTheFirstLeadsNowhere`.
