# 394. People who had left filled a room's state

**Found by** a model that tested what a client can cost. The fixes of [25](025-decisions-forgotten.md) and [27](027-reload-undoes-attributes.md) had caused it.

**Showed as** a room of one that refused every join as over 20 MiB. About 1,000 people had each been given 1,024 short attributes by the admin API, and had left.

**Cause.** The limit on decisions left out the last 1,024 to leave, and each key's ruling has a time: 21 KB for 4 KiB of attributes.

**Fix.** One sum has the rulings and overrides of everybody who is or was in the meeting. Counting only those who have left would not do, since a full room can leave at once.
At 10 MiB the next attribute is refused, unless it takes no more space than the one that it replaces. Grants have 2 MiB more. Nothing that was acknowledged is dropped, and logs replay as before.

**Test.** `TestThoseWhoHaveLeftLeaveTheRoomItsSpace` failed before. `TestTheSizeOfDecisionsFollowsEveryChange` compares the sum with a snapshot's.

**Cost.** Those who have left can take half of a room's 20 MiB. One person's decisions are measured twice at each decision about her and at her join, and all of them when a snapshot is loaded.

**What is left.** A newer token's value replaces a ruling's unchecked, since a join is not refused for this. An app would have to sign 4 KiB for a key that its API had set, for thousands of identities, to fill a room so.
`TestNewerTokensLeaveTheRoomItsSpace` is marked as expected to fail.
