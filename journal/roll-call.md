# Owners hand their rooms back after a loss

## The problem

After every disk of a shard was lost, calls went on within 0.4 s, but as new rooms. A stranger got into 6 of 6 locked meetings, and so did somebody who had been removed ([bug 2230](bugs/2230-lost-disks-opened-meetings.md)).
A restore did the same to every lock since the copy. The owners had never stopped, and held the whole state.

## Options

| Option | Why, or why not |
| --- | --- |
| The old owner sends its policy and removals, and the next one merges them | It works however late it comes. But strangers get in until then, the meeting's own people need places behind the lock, and each new kind of decision would need a rule for merging |
| Gateways tell the new room what they know | They know the policy, and no removal |
| The owner's whole state replaces the log, before anything is served | **Chosen.** The room then meets a log that has lost nothing, for which its rules already exist. The store needs no new operation, so the last release can follow it |

## The roll call

A log that has served cannot be replaced, and the first worker to reach the leader may be a zombie. So the leader holds every request until it has heard them all, and then asks the holder of each room's highest epoch.

Every power cut begins a history too, and must not wait. The wait of 2 s therefore needs evidence: a server that has heard of a revision past the kept log, or an owner that is ahead of its room.
With none, the roll call ends when the linked workers have answered. We first wanted to end the long wait early too, by the gateways' lists of workers. A fixed wait is less code, and media flows meanwhile.

## What the review found

A model that had not written the design read it.

- A zombie could bring back a deleted room after a plain power cut. A room that has no log now comes back only from a worker that has heard of a lost commit.
- We had meant to keep the keys if the owner had vouched. A successor that was lost with the log may have used the next blocks, so every such claim is a break.
- That the roll call had been taken was known only to the servers. It is now a bit in the header, which the first ordinary batch clears.
- Workers that have just started may be the first to dial. If no server remembers an earlier leader, the roll call lasts 250 ms at least.

A worker shows each leader the last heartbeat of one that had answered its Sync. The heartbeats of a leader that fell in the roll call would otherwise erase the evidence.

A model that played it on real processes then found that a worker which had missed one roll call was recalled at the next plain power cut, and deleted a lock that the app had saved in between.
Its revision was of a longer branch, and so looked lost. The header now keeps the generation that last served, and a worker that knows only an earlier one is not asked.

## Result, and what is left

In the same case nobody gets in, and the 18 people have a gap of 0.27 s at most. An undeclared restore now costs them a handshake, and no join.

An owner that is dead, or reaches the store over 2 s late, brings nothing back. [Its standby does](bugs/2230-lost-disks-opened-meetings.md#when-the-owner-is-lost-too), though that copy may lack the last removal. After the loss of every disk, a zombie cannot be told from an owner, and may bring back an ended meeting, which then stands empty.
