# One name, many meetings

## The problem

A room's name was its only identity. The admin API read the roster, turned an identity into an id, and sent a command
that followed the name from owner to owner. Ids began again at 1 in each meeting. So with no fault at all, a private
message for Ada reached Bob if her room ended and he joined that name meanwhile
(`TestCallsThatRaceAMeetingsEndStayOutOfTheNext`: "in round 1 Bob gets a message for Ada"). Commands were also decided after the end:
two `DELETE`s and a message all got an event (`TestAMeetingEndsOnceAndThenTakesNoChange`).

Three more faults had the same root, that the end of a meeting deleted everything known about it:

- A repeated `DELETE` ended the next meeting (`TestAKeyedCommandIsRepeatedPastItsMeetingsEnd`: "Bob's meeting ends").
- Webhooks that were still owed went on from memory, behind the next meeting's, or died with the worker.
- A removal could not outlast the meeting.

## Naming a meeting

| Option | Verdict |
| --- | --- |
| A random id, written by the store into each claim | Every reader needs the new field before it is safe, and a store node that is rolled back drops it |
| **The epoch in which it began** | Chosen. Epochs of one name already rise across meetings |

With the second, a sender does not even need to know the life. It names any epoch that it has seen, and the owner checks that the
meeting did not begin later. A gateway uses the epoch of its first look-up. The owner also resolves identities, so there is no read
for a reload to slip behind.

## Remembering past the end

| Option | Verdict |
| --- | --- |
| A tombstone in the store, handed to the next meeting | A new batch format, so no rollback, and a second place where webhooks wait |
| Keep the name blocked until nothing depends on it | Up to a day for a removal |
| **Keep the log, and let the next meeting go on in it** | Chosen |

Nothing was measured: the third needs no change to what the store keeps. Webhooks of both meetings are one queue, and commands and
removals are ordinary state. The log stays for 15 s after any command, 10 minutes after one with a key, and until a removed
person's token expires. Meanwhile it costs an idle goroutine, and is left out of lists and counts.

The next meeting needs an epoch of its own, or a command that was looked up before the end could not be told from one after it. So the owner
gives the room back, and whoever gets it logs the start when somebody joins. That costs such a join one more commit.

A new era of the store uses the same path. The claim itself drops every participant and key, so the result does not depend
on its first owner living to log anything. The metadata and removals stay.

## What it brought to light

A resume could name any position, and was sent the public messages from there on. That leaked up to 80 s of chat from before the join, and
would now have leaked the last meeting's. A feed now starts no earlier than its participant's join.

## What the app's server decided

- **Attributes.** Locking every key that the admin API ever touched was the first design. But lowering a hand with `null` would then
  have stopped its owner from raising it again. So a key is locked while it has the server's value, and a token's keys always are.
- **Messages.** A grant that is off unless given would have silenced every existing token. `publish`, `subscribe` and `moderate` imply it.
- **Removals** compare the token's `iat` with the room's clock. An issuer whose clock is ahead would slip through, so the cutoff is
  at least the `iat` of the token that was in use.
- **Leaving was a way out of both.** An outside check found that somebody who had just left could not be removed, and that a reload shed what
  the admin API had set. We had tied both to the participant, and they belong to the identity. The state now keeps the last 1,024 who left.
  Barring any identity that a call names would be simpler, and would turn a typing mistake's 404 into a 200.
- **Private messages** are sealed like SRTP keys. A hash of the text would let a checker compare them, and let anybody guess short ones, so there is none.
