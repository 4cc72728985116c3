# 1093. Rooms and viewers that had no media for long

**Found by** models that tested the Go client, and that read the journal for faults that were never traced.

## One kill with no gateway left three rooms dark for 37 s

That was seen once, and no logs were kept. The same steps passed three times for us, so we read placement for ways in which a room could miss its standby.

**Cause.** With no gateway, clients can follow their room only to the standby that they already know. Placement did not know that.

| Way | Now, while no gateway runs |
| --- | --- |
| A standby that had been silent for 30 ms at the moment of the crash was passed over | It gets the room, unless it is lost as well |
| A standby was replaced by a better one | Only one that is gone is replaced |
| An upgrade's drain went to a younger worker, and the old one relayed for only 60 s | It goes to the standby |
| Rooms were moved for balance | None is |

We stopped one standby for 75 ms around the kill, as a busy machine might. Media then stayed away in both runs without the fix, and the longest gap was 80 ms in three runs with it. That fits the report, but cannot prove that it had this cause.

**Tests.** `TestWithNoGatewayACrashGoesToTheStandbyThoughThatHasJustStalled` and `TestWithNoGatewayRoomsKeepTheStandbysThatTheirClientsKnow`.

**Cost.** With no gateway, a standby that dies together with its owner holds the room until its own verdict. That delays clients behind a relay, who could have gone anywhere, by up to half a second.

**Later,** owners began to send [routes in the media](../routes-in-the-media.md), which tell somebody with no gateway of a later standby or a new SSRC.

## Viewers with no video for up to 71 s

These were not reproduced, and nothing was changed for them.

- The 48 and 71 s of two large runs were most likely [the checker's own fault](../bandwidth.md#video-that-never-came-back), which is fixed. Those runs need many machines.
- [Four tiles that stayed still after a jam](833-open-finds-of-the-whole-fleet.md) are still unexplained.
- A probe that kills one room's owners again and again ends with that room in quarantine, which is meant.
