# 71. Shared screens made drains break the 200 ms

**Found by** a model that tested the media path.

**Showed as** gaps of 200 to 480 ms in a drain of 60 meetings with one screen each, in audio-only rooms too. With more screens, rooms were taken over as after a crash.

**Cause.** A screen's pre-copy is its whole cache, 1.2 MB, where a camera's is 40 KB. Each room's was one message on the link that all share, so the handoff states of rooms that were already cut,
and all relayed media, waited behind them. 64 screens in one room passed the largest message, which closed the link.

**Fix.** A pre-copy is made in pieces of 32 to 64 KB. A worker has 512 KiB of them unanswered at most, over all its links, and serves the room with the least left (`worker/precopies.go`).
A room is cut only when all its pieces have been answered. While it waits it sends empty pieces, so that its successor goes on waiting. Each piece is a pre-copy as older builds know it.
A room that is not copied in 5 s, or whose successor is silent for 1 s, moves as in a crash.

| Option | Why not |
| --- | --- |
| The link's own fair queue for rooms | 150 rooms that each keep a megabyte there overflow it, and 30 links still share one network card |
| Send a screen's old frames after the cut | A viewer on a thin link needs them at once |
| Pace moves by bytes | One room can have 64 screens |

**Test.** `TestScreensThatTakeASecondToCopyInterruptNobody` failed before. `TestARoomThatItsLinkCannotCopyMovesAsInACrash` is for the way out.

| Probe | Longest gap before | After, on a busy machine |
| --- | --- | --- |
| `media/screen-each` | 335 ms | 182, 90 and 74 ms in three runs. With cameras it is 34 ms, and we did not trace the difference |
| `media/some-screens` | 252 to 338 ms | 30 ms |
| `media/many-screens` | Up to 9 of 9 rooms moved as in a crash | 45 ms, and none |

**Cost.** A room takes no changes while it is copied, as before, and may now wait for other rooms in that time. The last large pre-copy is answered before the cut, which adds a round trip to the move and nothing to the gap.
