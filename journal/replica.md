# A room is a replica, and its owner is parts

## The problem

`worker.owner` had 28 fields and 84 methods in 11 files. A log became a running room in three ways: a replay with callbacks, a second one for
a preparation's tail, and the owner's own proposals, each of which kept the journal and the feed index in step by hand. Nothing tested that they agreed.
New sessions waited as closures in three lists, so nothing could see that two hundred of them were the same request.

## The replica

`room.Replica` is the state, the recent records and the feed index behind one `apply`. `NewReplica` loads, `Follow` takes records that come directly
next, and `Promote` returns the only type that can propose. `TestLoadingFollowingAndLeadingAgree` draws random lives of a room, and compares the state and every feed of the three.

| Option | Verdict |
| --- | --- |
| Two states in the writer, one proposed and one committed | Every entry applied twice, and twice the memory. What must follow the commits is small: who is in, and their transports. The owner keeps just that |
| A flag on one type | A standby could then propose by mistake |
| **One state that runs ahead, and a queue of proposals that `Commit` yields** | Chosen. An entry no longer costs a closure |

Two rules that lived in the worker are now the type's own: no gap before a tail, and no promotion unless the claim is the last record.

**Decoding side by side stays.** An earlier note said that it gained nothing, so we meant to drop it. With the deep copies gone that had hidden it, it does gain:
a cold takeover of 1,500 on four cores took 57 to 59 ms with it and 65 to 68 without (`BenchmarkTakeover`, three runs each, in turns). A kill has no wait to prepare in, so that is part of its gap.
The snapshot's members are now decoded side by side too.

## The parts

Each part has one job, and uses only those before it in `owner`: journal, history, audience, transports, demands, attendance, meeting, requests, reception.
They share `ownership`, which is the room's name, epoch, phase and clocks. The two ends of a drain are the exception, since they change the phase, and hold the owner.

Typed messages to the owner were the other way. Its mailbox still carries closures: they are posted in about ten places, each one line, and a type for each would only add a switch.
Sessions are what needed to be data, and now are.

One behaviour changed on the way. An owner that had been replaced went on advancing its committed position without applying the entries, so a resume in an outage could be sent events that its people did not reflect. It now stops at the last entry that it applied.

Each owner also had a watchdog goroutine with its own timer. One watchdog now looks at the oldest turn that any owner is in.
