# A pass is copied, and never merged by dates

**The problem.** After [invitations](invitations.md), a room still merged its own record of a mover with her pass, grant by grant and key by key. The later date won, and the dates came from two shards' clocks.
With a breakout's shard a minute behind, its demotion lost to the class's earlier promotion. One gateway also set a pass's expiry, and another checked it.

**The decision.** A pass is copied once. It replaces the room's record of her, and from then on the record holds, however often she shows the pass. The same goes for a pass that leads back into its own room.
Three things of the room's own go on top of the copy, and none needs a date:

| On top | Or else |
| --- | --- |
| The grants that the room itself took | She sheds a mute by a reload in a breakout |
| The grants that it changed while she was away | The class lifts its mute while she is in the breakout, and she brings that mute back |
| Its rulings on keys of which the pass has none | She sheds `role=pupil` by a reload in a breakout |

The plan had only the first. The second came from walking through a lesson, and the third from a model that reviewed the design before it landed.
Dates are now compared only with a token's `iat`. That deleted the date of each grant, the memory of gifts that a token had ended, and three functions that each merged in another way.

**A pass's life** is its invitation's, in the other room's log. The way back is dated by the room that issued it, and judged by that room. A rejoin after either needs a token, as before.
An old pass now reaches an owner, so it must cost nothing: it has no log made, and its refusal is treated like an expired token's.

**What else was considered.**

- Storing the copy in the invitation. A mute between the question and her departure would miss it, and a move of 1,500 would put their attributes in two logs.
- Naming the room that made each denial, so that a breakout could lift the class's mute for good. It needs a chain of custody through reloads, which is where the old bugs were.
- A version 5 pass has no invitation. Its date was compared with the room's last end. It now opens a door if no meeting has ended there within a pass's whole life, which needs one clock.

**The price.** A mute must be lifted in the room that made it. A mute that she only brought from a lobby is gone if she comes through that lobby's next meeting.
During an upgrade, somebody whom an old worker moves to a locked room that has just had another meeting turns back. A grant that an old worker gave to somebody in a breakout does not wait for her return.

`TestNoRoomsClockOrdersItsDecisionsAgainstAnothers` and `TestNoGatewaysClockJudgesATransferTokenThatItsLogsDo` fail on the old rules.
