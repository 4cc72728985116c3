# 1420 and 1422. The meeting page mislaid or reused a key

**Found by** a model that tested end-to-end encryption.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A guest whose link lacked its key was refused once, and got in unencrypted at her second try | The page rewrote its address at the join, and put `encrypted` back only after it had found a key. The refusal reloaded the bare address | It is put back first |
| A room that was opened by its address, in the same tab, got the last room's key | The key was dropped only when the lobby's field changed | The key is stored with its room's name, and dropped for any other. A gateway's page reads that name from the token |

**Tests.** "an address that lacks its key is refused at every try" and "the meeting page keeps a key for its room, and for no other". Both use the page of `lantern dev`.

**Cost.** On a gateway's page whose address says `encrypted`, a token for another room is refused until she opens that room's link.
