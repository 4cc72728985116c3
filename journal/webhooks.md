# Webhooks that arrive, or say that they did not

The room's log is the queue, and an app skips any id that is not above the last one for a room's name. That rule is
simple enough to be followed, so every fix here keeps it.

## A name that is used again

An ended room gave up its name after 2 s and sent the rest from memory. If the endpoint was down for that moment,
`participant.left` and `room.ended` came after the next meeting's events and were skipped, or never came after a drain or a kill
(`TestAMeetingsLastEventsComeBeforeThoseOfTheNext`: "the condition never held").

| Option | Verdict |
| --- | --- |
| Keep the name until all is delivered | A dead endpoint would keep people out of their meeting |
| One last id for each meeting, in place of each name | Fixes the skipping, for apps that change, and not the loss |
| Pass the unsent events to the next log, through the store | Works, but needs a new kind of record and a bound on its size |
| Start the next meeting in the same log (chosen) | One queue for the name, through any handoff, with no change in the store |

## Endpoints as they are

| Case | Before | Now |
| --- | --- | --- |
| 150 joins with 1 KiB of attributes, to an endpoint that takes 100 kB | 29 arrived, and then the same batch was refused until it was given up | Batches stop at 64 KiB. A 413 halves that at once, so 8 kB works too |
| The one HTTP/2 connection is silently dropped | Nothing arrived in the 15 s watched: a request's timeout resets its stream and keeps the connection | A ping after 3 s of silence, with 3 s to answer. After any transport error the idle connections are closed, which does the same for HTTP/1.1 |
| Down for 6 minutes | The app got the later events, and no sign of the gap | `events.lost` comes first |

`events.lost` takes the id of the last event that it stands for. An app that did handle that event, and whose answer was lost, skips it, rightly.

It has to outlive its owner, or a drain would hide the gap again. We hoped that a successor could infer a loss from history
that starts after the last position notified, but that is also what a quiet room looks like. So the log records it.

Keeping every ended room's log until a dead endpoint returns would add 40,000 an hour to the store. After 15 minutes the
worker folds them into one notice with no room. That one is in memory only.

## A new era

A room that the store has forgotten has no log to put its end in. Its old owner, if it still runs, sends `room.ended` under the
last id of the era, so that a zombie's copy is a repeat and the next meeting's ids are higher. If it loses the race with
that meeting's `room.started`, it is skipped, so `room.started` is defined to end what came before. If the owner died too, nobody
knows the name. A single event for the era has no natural sender, so each event carries its shard and era instead.

The test first failed for another reason: it wiped and founded the store within one second, and eras are numbered by the second.
