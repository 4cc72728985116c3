# Final answers

## The problem

Most of a room's answers were log entries, and those were always right. A few came from a server's memory instead, because they changed nothing:
the 404 for a room with no meeting, and most refusals of joins. Probes on real processes found five ways in which such an answer was later
contradicted ([608 to 612](bugs/608-answers-that-were-never-committed.md)). An earlier patch ([520](bugs/520-repeat-of-a-404.md)) had made the gateway remember each 404 and
guess each call's meeting. It helped at one gateway only, and its guess was the cause of 609.

An answer that changes nothing still makes two claims: that the state which it was read from was current, and that no other copy of the request will act.

## The design

1. **Every answer to an admin call is an entry.** The 404 between meetings is logged like any other rejection, under the call's id. Late copies and repeats find it there.
2. **A key gets a log if the name has none.** The store makes one whose first claim says that it has no meeting. It sends no webhook and is in no list, and the name's next meeting starts in it.
3. **The owner decides which meeting a call is for.** The state has the position and time at which a meeting last began or ended. A command has the log's end
   from when its gateway found the room. The repeat of an undecided try has that try's time instead. That time is all that the gateway goes by.
4. **A join's final refusal waits for a commit that began after the join came.** If the turn has no other entry, the owner adds an empty one, which all of that turn's refusals share.
   If the join is a repeat, so that another copy may exist, its secret is logged as refused, whatever the reason was.

## Options

### Which meeting a call is for

| Option | Result |
| --- | --- |
| The epoch at which the room was found, as before | A log that moves after its meeting's end starts the next meeting under that same epoch. `late-404` was wrong 9 times of 9 |
| Require `?life=` with a key | It breaks every app that follows the manual. Not built |
| A fresh epoch for every meeting | It costs each such start a claim, and a claim can still stand unused while calls come. Not built |
| Time alone | This was our first plan. A new leader's clock can be behind the last one's by the delay of replication, while workers keep the faster one. A call that came a millisecond after `POST /rooms` could then get 404 for the meeting that it had just made. Not built |
| **Position for a first try, time for a repeat** | A first try depends on no clock. A repeat is wrong only if its first try got 504 and also came within the clocks' error of a meeting's start |

### Where a keyed 404 is kept when there is no log

| Option | Result |
| --- | --- |
| In the gateway, as before | The repeat at another gateway ended the next meeting in every run of `keyed-404` |
| In a table of keys in each shard | It needs a new kind of record, its own expiry, and a way to hand the keys to the room's next owner. That is a second copy of what a room's log does. Not built |
| **In a log with no meeting** | One flag in the claim. Expiry, repeats and takeovers are those of any ended meeting |

Such a log has an owner, so their number is limited: 1,000 in a shard, or 100 for each worker. Past that a call gets 429, which promises nothing.
We first meant to limit the rate at which they are made. That bounds nothing, since further calls keep the existing ones alive. Calls with no key, or with `?life=`, make no log.

### How a refusal of a join is confirmed

| Option | Result |
| --- | --- |
| Ask whether the worker has the store | It learns of a cut late, and a gateway's hint overrides it for 6 s. That was the bug |
| An append with no entries | An acknowledgement names only a position, so an old one would pass for it |
| Log each refused secret | The room remembers 1,024, and moves its horizon when it forgets. A flood at a locked door would then make honest joins too old |
| **One empty entry for each turn** | 2,000 refused joins in the seeded simulation took 129 entries, and an honest join from before them still got in |

An expired token is the cheapest thing to flood with, which is why its refusal had not been logged. It is now logged only while a copy from before the expiry could still pass the room's horizon.
A flood moves the horizon past that point, and from then on costs only the shared entry.

## What failed on the way

- We first logged an expired join's refusal under its secret alone. An existing test showed that a guest who sent another, expired token with her secret then lost her place. That refusal now holds for the secret and the token together.
- An ended log is claimed again for its next meeting once everything in it has committed. With every 404 an entry, a stream of calls could put that off. While a meeting waits to start, the owner now sends calls and joins on to the next epoch.
- We first deleted the gateway's memory of meetings outright. A model that tested a rolling upgrade then saw a repeat end the next meeting, 3 times of 3, because an owner of the previous
  release ignores the time. Until the upgrade is finished the gateway therefore still names the meeting, and an owner of this release prefers the time. That code can go with the next release.
- A repeated join is also refused by the gateway alone, when there is no log. The store now notes the time of such a refusal, as it already did when it could not make a room, and the next log starts its horizon there.
- `POST /rooms` with a policy was two commands under two ids, for the sake of the second release. It is now one, so it has one answer to keep.

## What it costs

Measured on `lantern dev`, with all eight servers on three cores, three times each and in turn. Each figure is the range of the runs' medians.

| Call, one after another | Before | Now |
| --- | --- | --- |
| 404 for an ended meeting | 6.8 to 6.9 ms | 7.0 to 8.0 ms |
| 404 for an unused name, with no key | 5.5 to 5.8 ms | 5.7 to 5.8 ms |
| 404 for an unused name, with a key | 5.6 to 5.7 ms | 11.1 to 11.4 ms |

Of 3,000 calls with a key about different unused names, 1,000 got 404 and the rest 429. The workers together then had 22 to 27 MB more, against 5 to 9 MB before,
so such a log costs about 17 KB. Their idle CPU rose by 0.3 to 2.2% of a core. A new meeting could still be made.

A refusal now needs the store, so in an outage a repeated join waits where it used to be refused.

## What is left

- A try that got 504 without reaching a log leaves no shared trace. Its repeat at another gateway is a first try there. Only `?life=` can prevent that.
- Until an upgrade is finished the store makes no log for a key, so that 404 holds only at its own gateway. An owner of the previous release answers as that release did.
- A gateway refuses a token whose signing key has been retired without asking the room, so a copy that another gateway had accepted can still get in.

### Why the retired key's case stays

A refusal is final only if the room's log records it, since the other copy may reach any later owner. A gateway that no longer has the key cannot tell the honest repeat from a forgery.
So any fix lets somebody whom the cluster does not trust write to the log of any room that he can name.

| Option | Why not |
| --- | --- |
| Pass on the repeat unverified, as an expired one is | Any stranger could log refusals. Each 512 of them move the room's horizon, which turns away honest repeats |
| Keep retired keys, only to log refusals | A key is retired above all when it has leaked, and its thief would keep that same power. The bound that stops floods of expired tokens does not work here, since the thief chooses the expiry, and nobody records when the last gateway dropped the key |
| Have the owner remember the secret without logging it | A takeover or a flood forgets it, so the refusal is still not final |
| Answer `REJOIN`, which promises nothing | Both clients already fetch a new token after `UNAUTHENTICATED`, and that join replaces the earlier one. An app with a fixed token would see the same error one round trip later. Only the test would pass |

The third was [built later](bugs/1032-a-refused-join-got-in.md), since it covers all but a second fault. The refusal of such a repeat says that an earlier try may still get in, so the answer is true. The copy that gets in had a valid token when a gateway checked it, so nobody enters by a retired key.
