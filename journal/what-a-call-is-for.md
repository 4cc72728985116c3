# What an admin call is for

## The problem

The same `PATCH /policy` can mean one meeting, the saved room or both. Five functions in the gateway, the room and the store each inferred a part of that, and locks were lost wherever two disagreed
([1020](bugs/1020-repeat-of-a-lock-got-404.md) to [1025](bugs/1025-life-matched-higher-numbers.md)).

## The design

A call means what it meant when it was first tried. The gateway only dates that try. `State.target` returns the meeting, the saved room, both or a refusal, and saved settings can be written only through its answer.
The command line and LiveKit's room service make admin calls, so they have no rule of their own.

It reads a timeline of four moments: the last start, the moment at which that meeting's changes stopped being saved, the last end, and the last change of any setting.
An owner hands the timeline to the store as it gives up an ended log, and the store puts it in the page that it writes then anyway. The next log begins with it. Where there is none, everything is taken to have happened as late as it could have.

| Option | Verdict |
| --- | --- |
| Count only starts | An unlock for a meeting that has since ended would be saved |
| Keep an ended log for as long as calls may be repeated | It would hold an owner for an hour, where it now does for 30 s |
| Separate routes for the meeting and the saved room | It needs no inference, but breaks every app |
| Save a lock that a new meeting has overtaken, and answer 200 | The app would take the running meeting for locked. It gets 409 |
| **A timeline** | Chosen |

Only the last was built.

## What the review found

A second model read the design before it was built.

- The late repeat of an unlock could undo a later lock in the same idle time. A repeat now lifts no lock or waiting room if anything has been set since. Other repeats still take effect when they are decided, since the timeline does not know which field was set.
- A 409 loses a lock unless the app acts on it. Its message and the manual say what to do.
- A missing timeline must not read as "nothing has happened". It does not.
- It asked for the shard's time in `Lantern-First-Tried`. We kept wall time: a gateway that started in an outage has no shard's clock, and a caller that got no answer has only its own. The header is turned into an age, so only the two machines' wall clocks must agree.

## What is left

A room that is not saved keeps nothing once its log has gone, so that log [stays for 10 minutes](bugs/1470-a-late-repeat-made-a-room-again.md) if anything was set or deleted in it.
The repeat of a `POST /rooms` can still give its settings to a later meeting that joins started, if nobody has set anything on either meeting.
