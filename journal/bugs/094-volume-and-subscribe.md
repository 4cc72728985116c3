# 94. A volume stuck to a slot, and a tile stayed dead

**Found by** a model that tested the SDK.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A newcomer was inaudible after somebody else had been turned down | His sound came before his track was listed, and volumes were set only when a slot changed hands | They are set at each `published` too |
| A dead tile after `subscribe` was taken and given back | The request's promise ran after the whole feed, and wrote back what the room had cleared since | A request that a clearing crossed is made again |

**Tests.** "a volume does not stay with a slot" and `subscriptions.test.ts` fail without it. The probes are `sdk/volume` and `sdk/subscribe-flip`.

**Cost.** One more request, in that race.

## Again, behind a refusal

A model that tested the clients left a tile dead with a request that was refused between the grant's going and its return, all in one feed. The fix had compared the count of clearings only after an acknowledgement.
A refusal is now moot too if the grant has gone since the request. The second case of `subscriptions.test.ts` failed before.
