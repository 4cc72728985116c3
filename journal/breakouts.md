# Moves between rooms

## The problem

An app that was built on lantern as a trial held breakouts with a message, a leave, a new token, a join and a second publish. Somebody who missed the message stayed behind. It could not promote a hidden viewer at all, and had to relay all chat through its own server to keep it.

## One log decides

Two rooms may be in different shards, and no write spans them. Only the last of these was built.

| Option | Why not |
| --- | --- |
| A gateway reserves a seat in the other room, and then removes her from the first | A gateway that dies in between leaves the move half done, and nothing would finish it |
| The client joins the other room, and then leaves the first | It has no gap, but she is in both for a time, and for 30 s if her leave is lost. A client could also decline to leave |
| The gateway that takes the call signs tokens, which go into the log | The store would hold tokens. A moderator's request reaches the owner with no gateway reading it |
| The gateway signs a token when her session ends | A token cannot say which of its grants a moderator has changed. Back in the first room, it would count as the app's newer word, and a reload would then lift a lasting mute |
| **Her departure leaves a pass in the state, and her gateway seals that** | |

A join with a pass is treated as a reload with her first token, in a room that knows her. So the rules for locks, removals and changed grants needed no second form.
Where both rooms have decided something about her, the later decision holds, so showing a pass twice undoes nothing.

**Who may move people.** We thought of letting a moderator use any name that begins with her room's. But an app whose users choose names would then let anybody make such a room, and walk from it into the locked one. So the token lists the rooms.

**Showing a hidden viewer** in place would add an old id to rosters whose released clients assume that ids only rise. As a move into her own meeting it is an ordinary join to everybody else, and costs her a new media connection.

**LiveKit's clients** are given a token that holds the pass, and are told to join again. That took about 30 lines, where their protocol's own message for a move needs one peer connection to outlast two stays.

**Messages** get their webhook by a mark in their entry, which also names the sender. A successor that sends them again then needs neither the policy of that time nor a roster that has her.

## Time

A move of 1,500 was the slowest of these features. Each mover was first told of the departures ahead of her own, which is 1.1 million events. Now her session ends at the move's first entry.
`BenchmarkBreakouts` on 32 cores, in turns, in ms by the admin API and from a client. The host was starved, so only the first pair is a fair one, and it gains about a quarter.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before (679adafa†) | 1,457 and 1,284, with 10% stolen | 4,271 and 2,665, with 41% | 1,665 and 2,937, with 26% |
| After (92d21f78†'s change) | 1,045 and 978, with 8% | 860 and 805, with 4% | 3,477 and 1,473, with 41% |

What is left is 1,500 joins and handshakes. `lantern rooms move` took 49 to 157 ms at every size.
In an encrypted call of two on three cores, a picture from the new room was on the screen 236 to 279 ms after `room.move` in Chromium, and 257 to 393 ms after it in Firefox, over five moves.

## Mistakes on the way

- A hand that the app had lowered and she had raised again arrived as the app's attribute, so she could not lower it.
- Both clients at first turned back at the first `FULL`. A cluster can be full for a moment, so they now try for 5 s.
- [A repeated join missed its move](bugs/861-a-repeated-join-missed-its-move.md).
