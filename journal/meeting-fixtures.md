# Stored meetings that are compared by their answers

## The problem

Every stored fixture had rooms of version 1 or 2, while released clusters had version 3. With `trackArrivals` and `trackStragglers` taken out of replay,
both fixture tests still passed. The room's state was about to lose a dozen fields, so a mistake in replaying released data would have gone unnoticed.

## Options

| Option | Why not, or why |
| --- | --- |
| Compare the replayed state with a stored one, as the older fixtures do | It fails whenever a field is added or deleted, and the usual repair is to clear that field before comparing. That hides the very change that needs checking. Three fields were cleared that way within the hour |
| Start a whole cluster on the stored disk, and ask it as users would | Keys lapse after ten minutes and removals after a day, so the answers would depend on the date. The disk also shows only its last moment |
| Store logs at many moments, with the joins that real clients sent, and ask the room's own rules | Chosen. The rules take the time as an argument, and the test runs in half a second |

`TestWriteMeetings` plays meetings on c2244db's own servers and Go client: roles, guests, removals, keyed calls, 1,100 passers-by, ends, a drain, a crash, a break, an era and a late era.
For each join that it recorded, it asks what would happen if that person repeated the join, reloaded, resumed, continued the stay or brought a new token.
Each log is replayed as the store had it, from a snapshot of its end, and without its snapshot where the log is whole. The last moment is also read from the node's disk.
An answer that a later build changes deliberately goes into `changedOnPurpose`, with its reason.

## What it notices

33 steps of replay were left out of c2244db, one at a time. The test failed for 27 of them.

| Step that was left out | Answers that changed |
| --- | --- |
| `trackArrivals` | 651 |
| `trackStragglers` | 22 |
| `trackSilences` | 18 |
| The break in `enterHistory` | 8 |
| New index blocks after a crash | 18 |
| Remembering commands | 907 |
| Setting a policy | 1,407 |
| A removal | 561 |
| Keeping places through an era | 12 |

It misses six. Four set the watermarks of late eras, which the same release deletes. One keeps `tenures` and `predecessors`, since the recorded resumes name no worker.
The last is `State.rule`: without it the older record of the admin API's attributes probably gives the same answers for these tokens. That was not confirmed.

## What went wrong first

The first archive passed its own test, and still missed four steps that matter, among them `trackStragglers` and the index blocks.

- The store does not list rooms whose meetings have ended, so the archive had none. Listing the fields that no stored message had ever set showed that.
- Most moments came after the first snapshot, which already held the result of the missing step. Whole logs are now replayed without their snapshot too.
- Every crash in the script was also a break, which drops the keys, so no index block was ever carried on.
- For a straggler's join, another rule refused first with the same code. Only a stay that has been replaced shows the difference.

So a fixture is worth what its mutants show, and not what its script seems to cover.
