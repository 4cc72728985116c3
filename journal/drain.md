# The lossless drain

## The problem

Planned moves outnumber crashes by far, and a crash takeover costs every viewer a keyframe and some
200 ms. The aim for a drain is 100 ms, no lost packet and no keyframe. Chromium waits up to 265 ms
before its first ICE check, so the clients cannot be moved at the moment of the cut.

## Options

| Option | Verdict |
| --- | --- |
| Treat it as a crash | A keyframe for everybody, and Chromium's wait is in the gap |
| Hand the state over through the log | Puts a commit inside the cut, and media in the store |
| Both workers forward for a while | Two owners of one stream's indexes, and of its layer switches |
| **A gift from worker to worker, then a relay** | Chosen |

The claim commits first and brings no new blocks. The successor replays the log and derives its keys
while the old owner still forwards, so the cut lasts only as long as the gift takes to cross.

## Under load it was neither quick nor lossless

With `hd` media or a room of 1,500, drains had a p99.9 of up to 372 ms and lost up to 175 packets
(commit 1a24d3d, the loser here). Timestamps at each step, in a throwaway build, showed three causes.

| Cause | How it showed | Cure |
| --- | --- | --- |
| The gift held 300 ms of every layer | 4.3 MB for 122 people on `hd`, all inside the cut | Previews |
| One goroutine encoded, decoded and applied a large room's gift | 1 MB for 1,500 people: 41 to 66 ms from the cut until the successor ran | Lanes do it side by side, and spent segments stay behind: 14 to 18 ms |
| The first pass after the cut switched layers at once | Two frames lost in a row, for a few viewers | The slot first sends what the old layer captured before the keyframe |

The third was the whole of the "loss". We had expected the bandwidth estimator to be taking
the relay for a queue, but it reported no overload. Any long pass had the same bug.

For the packets we weighed three ways:

- **Send them after the gift.** They would sit in front of the relay on the same link, and a NACK in that time would go unanswered.
- **Mirror every packet to the successor until the cut.** It needs a second path in the hot loop.
- **Previews in rounds,** as a virtual machine's pages are copied before it moves. Chosen: one flag
  on each cached packet. A room with under 128 KiB to send does not wait for an answer at all.

Only the last was built. What remained after that was memory, not logic: see [takeover.md](takeover.md).

## Details that took thought

- **The cut does not wait for the end of a frame.** One early browser trial froze when a cut fell
  inside a frame, but that trial also jumped the sequence number. With exact state a frame that
  straddles the cut is just consecutive packets, and in a room of paced publishers there is no moment
  when all are between frames.
- **Slots map packets by segments, not by a table of what was sent.** A segment is a few offsets, and
  gives a late packet or a retransmission its numbers by arithmetic. So a slot's whole state is some
  tens of bytes, and the successor can answer NACKs for packets that it never sent.
- **A room on several loops is cut in two rounds.** First all lanes stop receiving; then each exports.
  With one round, a packet shared by one lane could reach another after its export, and be lost.
- **The successor may know more than the old owner**, as entries can commit unheard. So the gift is
  laid over the log's state piece by piece, and whatever does not fit falls back on a keyframe or a roll.
- **The wait for a gift is 400 ms, not 100.** The old owner forwards for nearly all of that wait, so
  a short one buys nothing unless it has also crashed, and turns a slow dial into a lossy handoff.
- **The change of path is in order.** At first the successor simply sent direct from a client's first
  check. Firefox closes its old socket when that check is answered, and lost 13 packets in 66 drains
  that were still in the relay; Chromium and the Go client lost none. The successor now holds the
  answer until the old owner has echoed a marker, a few milliseconds. Firefox then lost none in 25.
- **A publisher's set of active layers survives the handoff.** We first had each epoch start with all
  layers on, which would have cost keyframes on every drain. Then the successor took over the set
  but not the reason for it, and a second later stopped a layer that a slot was still leaving: a 567 ms
  freeze. Inherited layers now linger like any other.
