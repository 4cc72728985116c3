# One record for each identity

**The problem.** A room remembered absent people in eleven collections that were keyed by identity, and four more that were keyed by secret or by id.
Each event had to visit the right ones, and each had its own search, bound and count. A seat was counted in four places, so somebody who was both invited and admitted held two.
The size of decisions was kept by wrapping every change that might touch it.

**The decision.** `people` maps an identity to one record: its last session, its place in the waiting room, its pass, its invitation and its removal. A join, a removal or a deadline is now one edit of one value.
All writes go through `put`, which derives the rest: who is in each group, who holds a seat, whose secret may resume, and the size of decisions. It also holds all eviction:

| Of an identity that has left | Kept |
| --- | --- |
| Its whole session | For the last 1,024 |
| Its session, if something was decided about it | Until the meeting ends. New decisions are refused at 10 MiB |
| Its session, if it was removed or timed out | For the last 20,000 |
| That it was there | For the last 100,000, as a hash |
| Its removal, pass, invitation or seat | Never evicted. Each has a limit or a deadline |

The lists of secrets and of old ids stay, since one identity has many of those.

**The snapshot did not change.** It has a list for each group, and `Restore` puts those into records. A list of records would have been shorter to write, but the last release must read what we write until an upgrade is finished, so it would have been a second encoding.

**How it was checked.** Random meetings of 4,000 identities, with 36,000 entries each, were replayed by this build and by b198e301, which also loaded this build's snapshots. In 24 comparisons the states were equal,
but for the order of one list and a date that only the old design of moves read. `people_test.go` has the generator.

**What failed.** We deleted the frozen replay of the first two releases, and the conditions on versions 3 and 4, and replayed old logs by today's rules. That saved 270 lines.
But 83 of 3,506 answers of the stored logs changed: attributes of the admin API appeared or went, and a lapsed removal held again. Such a log would not have opened whole, so the old rules stay.

**What it costs.** Each group was first a map from identity to turn. That had to be sorted for a snapshot and searched for each eviction, so the groups are now linked lists.
These are in ms, for three alternating runs on a busy machine, of the generator's meeting after 3,000 steps and of one that 25,000 people have timed out of:

| | Collections | One record |
| --- | --- | --- |
| Replay the first | 12.8, 12.2, 18.6 | 11.1, 10.8, 14.8 |
| Load its snapshot | 1.0, 0.8, 1.1 | 1.4, 1.3, 1.8 |
| Load the second's snapshot | 5.0, 4.1, 5.4 | 17, 29, 18 |
| Write that snapshot | 3.3, 3.4, 3.5 | 6.5, 9.3, 7.1 |
| A join and a leave there | 0.23, 0.23, 0.37 | 0.02, 0.03, 0.02 |

So a join no longer searches lists, and a load must build the index. A standby has done that before a takeover.

**What it gained in size** was 179 lines, where the review had hoped for 1,000. Copying a pass saved 20 more, and holding a move in one type 25. The lists were a small part of `joining`.
Most of it is rules that the manual promises, and one record does not shorten those. `internal/room` is still larger than at b198e301, by features that have come since.
