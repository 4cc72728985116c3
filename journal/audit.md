# The outside audit

## The problem

The simulator's checker grew up beside the servers, and shares their ideas of what can go wrong. The
[audit](../audit/README.md) was written afterwards, from the design, the documents and the `.proto`
files, without reading that checker or any server. Code was read only to explain a finding.

## Choices

| Choice | Instead of | Why |
| --- | --- | --- |
| Record first, judge afterwards | Checking as packets arrive | The clients stay light, a failure can be judged again, and the judge can be tested on doctored records |
| Its own SRTP, with each packet's true index found by trial | pion's, or the client's word | A guessed rollover count is just what P4 and P5 must not trust. The doctoring test seals its forgeries with pion, which checks the one against the other |
| Every play once, shuffled | Faults drawn freely | Three minutes of free draws would leave whole kinds out |
| A supervisor's restart: same name, same address, at once | A fresh address for each process | It found the second fault below |
| Packets held up at the client | Dropping them | A repair is needed just the same, and the record stays whole |
| A missed limit is in doubt only if the clients or the disk stalled for longer than the miss | Voiding any run with lag | A noisy machine cannot hide a real miss. Stopping the audit itself for 250 ms gave a void run, and no pass |

## What it found

All on a shared 32-core virtual machine, with 120 people. A run has about 3 million datagrams and
30,000 acknowledged changes. No run broke P1, P3 or P4, or made a sequence number go back.

| Finding | Cause | Fix, and its test |
| --- | --- | --- |
| Changes sent 1.4 s into an outage were never refused, if their worker had just paused | The gateway passed them to a worker that it had not yet missed, after which nobody could refuse them | It refuses every first attempt itself. `TestInAnOutageOnlyWhatWasNeverPassedOnIsRefused` |
| Rooms whose worker died in an outage came back 3.0 s after the store, against P6's 2 s | The guard waited for the gateways to lose the worker, and they had a link to its restarted process | A live worker on the same address counts as proof. Now 0.4 to 0.6 s. `TestTheGuardDoesNotCoverAWorkerThatWasRestarted` |
| A leave that committed as its owner was replaced was never acknowledged, and the feed ended short | The successor knew nothing of those who had left | The `left` entry keeps the secret's hash, and a resume gets the rest of the feed. `TestALeaveCommitsAndItsOwnerDies` |
| The transport-wide sequence went back by 11,700 when an owner died at the end of an outage | Only the log carried it | Gateways carry it too. `TestTheTransportSequenceOutrunsTheLogInAnOutage` |
| An absent participant was removed after 29.6 s, not 30 | The owner's clock moves in ticks of 1 s | One more tick. `TestAnAbsentParticipantIsKeptForTheWholeWindow` |
| After partitions of 2.6 to 7.2 s between the store nodes, the first commit took 1.2 to 6.9 s more | Raft's streams sat in TCP's back-off. etcd's own command allows no timeout under 5 s | A leaderless node with a silent peer retires its streams, and Raft falls back to new connections. The same six partitions then took 0.08 to 0.74 s. The `split-store` play |
| A drain froze one tile for 554 to 1,033 ms, if a packet was lost just before it | The Go client dropped the frames that waited behind the loss, as the gate demands, and asked for a keyframe, which the worker throttles | It fetches them again by NACK. The longest gap in ten drains was then 143 ms. `TestFramesThatADrainLeftWaitingAreFetchedAgain` |
| A slot that showed nothing through five or more takeovers came back with its picture id 17,000 to 20,000 further on, which in 15 bits is a step back | Each successor skips as many ids as could have been used, and skips that no packet shows add up | The log notes which slots have no subscription, and those skip nothing. `TestAnIdleSlotsPictureIDStandsStillThroughCrashes` |
| The documents said that an app's key is the first line of `token.keys`, and that a drain call returns one worker | The first line is a comment, and the answer is a list | The documents |

Two more were first left as limits.

- Audio timestamps stepped back by 210 ms, once (seed 4126231026). A microphone started just as its worker was paused for 300 ms.
  The worker woke, began the stream with a burst of 15 frames, and was replaced 10 ms later, before it could log that lead.
  A slot now never runs further ahead than the log's *committed* lead allows: video is squeezed, and audio drops the excess.
  A fixed limit with no lead in the log would be less code, but a talker whose clock runs 100 ppm fast would lose a frame every 200 s.
- With a zombie and its successor both sending, two sender reports were under 1 ms out of order. Each
  owner follows the store's clock from messages that come a little late. Seen once, in a build with the guard broken on purpose. It is still a limit.

## The second reading

After drains gained previews, and gateways a way back to the old owner, the promises were listed again.

- **"A drain loses no packet" was checked only on the worker's own numbers**, which would go on by one even if
  it lost packets on the way in. The judge now follows the publishers' frame numbers too: 18,000 frames a run.
- **No drain was heavy or slow enough to be struck in the middle.** The new plays swell the media and
  wait for the claim in the store's log. Those drains took 15 to 27 ms from the claim, so a blow within 6 ms lands inside.
- **Picture ids still added up on a slot that was subscribed to a silent track.** That had been left as a limit, and
  the longer runs met it in both of their first two full runs with `HOSTS=1` (seeds 3404706116 and 2346658940). A publisher vanished
  and stayed in the roster for 87 and 150 s, since each new owner counts an absence afresh. Five crashes
  moved its viewer's id on by 18,342 and 19,447. Logging silent slots more often would only put that off. Instead the log
  keeps the sum of the skips that no packet has shown, and the slot rolls before it reaches half of 15 bits.
- **Two findings were the judge's mistakes.** Somebody who joined 15 ms before an outage had no media in it, which follows
  from committing keys first; that wait now counts from the store's return. And a change was written to a gateway in the 6 ms after it was
  killed, in an outage, and was never refused. Its retry must stay pending, since nobody knows whether it was passed on.
  The judge now excuses just that: the first copy's connection ended, within a second of a blow to a gateway.
- **So was a third** (seed 3935448043, `HOSTS=1`): 1.1 s without video in an outage. A viewer's switch to another camera committed
  just before a drain's claim, and the gateways left for a successor that had not heard of it. The new camera showed after 34 ms,
  but the acknowledgement came a second later, and until then the judge expected the old one. A switch now counts from
  its first frame if that is earlier, and the new track is held to the limits from there.

## The last check

| Run | Commit | Seed | Verdict |
| --- | --- | --- | --- |
| Loopback | 6d5aa61 | 749013600 | Passed |
| `HOSTS=1` | eee17b7 | 1824716663 | **Broken**: `P6 drain`, 19 findings |
| Loopback | 096f08c | 3009001296 | Passed |
| `HOSTS=1` | 096f08c | 119958704 | Passed |
| `HOSTS=1` | 35c7e53 | 1824716663 | **Broken**: `seamless`, 1 finding |
| Loopback | 5c6fb56 | 4036030444 | **Broken**: `seamless`, 1 finding |
| `HOSTS=1` | 5c6fb56 | 4052831901 | **Broken**: `P7 outage`, 1 finding. `P6 bystander`, 1 in doubt |
| Loopback | 5c6fb56 | 2592721241 | Passed |
| `HOSTS=1` | 5c6fb56 | 1997332875 | **Broken**: `P6 drain`, 8 findings |
| Loopback | 906984f | 1008318725 | Passed |
| `HOSTS=1` | 906984f | 2782277101 | Passed |
| Loopback | 906984f | 1769034285 | Passed |
| `HOSTS=1` | 906984f | 3950305668 | Passed |
| Loopback | 1a67007 | 2599915879 | Passed |
| `HOSTS=1` | 1a67007 | 525901103 | Passed |

The last six ran in pairs, with new seeds. The two on 1a67007 came after all the fixes below, and the four on 906984f after all but
the one for a retry that finds no worker. None of those four needed the excuse for an unfilled hole.
The four on 5c6fb56 ran in pairs too, the first pair beside other tests. Those four and a reading of the fixes found these:

- **A change waited 2.68 s in an outage, and was never refused** (seed 4052831901). That is the gateway's fault. The change was sent 0.5 ms before
  an `Attached` arrived, so the gateway dropped it for its old `attachment`. The client sent it again as a retry, and a retry stays pending.
  The gateway now remembers what it dropped, and refuses that retry finally. `TestAChangeThatCrossesAnAttachedIsRefusedInAnOutage`
  A reading of that fix found a retry that it missed: one that comes just before the outage, while the gateway has no worker to pass it to.
- **Frames sent while muted could still be fetched.** 4e80e62 drops what was captured before the takeover, but not what was captured before an unmute
  that follows it. The unmute must come within 1 s of the takeover, and before the stream's first packet. In virtual time, with the uplink lost
  until then, a viewer got up to 6 such frames, and none with the fetching switched off.
  Nothing is now fetched for a track that the successor has seen muted. `TestNothingFromBeforeAnUnmuteIsRetransmitted`
- **A tile's switch left a hole unfilled** (seed 4036030444). The audit held a packet up at its publisher across a drain, and the successor fetched it
  just as the viewer's switch to another camera committed. The tile waited 103 ms. The judge now treats that as it does a leave.
- **The judge blamed a drain for its successor's pause** (seed 1997332875). The audit paused the successor 7 ms after a room's claim, and its three
  people had gaps of 261 to 271 ms. A tenure counts from when a client first hears of it, and by then the pause was over.
  A drain's tenure now also takes the faults of the 50 ms before that. Both records pass under these rules.
  The second is a little too wide: it also excuses a drain whose successor recovered up to some 30 ms before its claim. Neither has a doctored record.
- The gap in doubt was 204 ms, while the clients lagged by 138 ms.

The servers were the same in the first four runs, so those passes do not answer the second's break. The fifth came after the two fixes below, and its
longest gap in that drain was 141 ms. But one viewer's video stream skipped one index in it. That was the judge's mistake:
the audit had held the packet up at its publisher, the successor kept its index and fetched it within 8 ms of the next, and by then the viewer
had left. The judge now excuses one packet of a held-up publisher, if the viewer's leave is acknowledged, or the viewer vanishes, within 50 ms.
That record passes under the rule. Its first form excused a hole of any size for anybody who had asked to leave, though in an outage
such a call goes on for seconds. A doctored record now tests that.

- **A drain silenced one talker for 300 ms** (seed 1824716663), as an outage ended. Its listeners' slot ran about 300 ms ahead of the
  room's clock, as the log allowed. A successor starts with a `skew` of 0, so a checkpoint before the slot's first packet
  logs no lead, and audio is then dropped until the clock has caught up. In virtual time that gave a gap of 257 ms,
  and 24 ms once `Room.Add` started `skew` from the logged lead.
- **Fetching what came before a takeover's first packet can reach too far.** The audit does not see this; a test in virtual time did.
  With a crash just after an unmute, a viewer got 3 frames that the publisher had sent while muted. With a camera far below its
  declared bitrate that ignored requests for a keyframe, a picture went back by 1.6 s. Dropping fetched packets older than the takeover ended both cases.
- **The rule for a tile's switch hides no gap.** The record of seed 3935448043 passes under it. Freezes of about 250 ms put into that
  record were all caught: before the request, between the two tracks, after the first frame, and before and across the acknowledgement.
- **Nothing checked that a handoff needs no new handshake.** `call kept` now does. No doctored record had touched video, and now one does.

## Wrong guesses

- **The first fix for the restarted worker switched the guard off.** A silent worker matched its own
  address. The unit tests had no addresses, and the audit had no play in which rooms must *not* move. A
  review caught it. `cut-half-the-fleet` now fails on that mistake.
- **The first runs proved little about P3.** On a clean network no stale packet ever reached a client, and
  nothing was retransmitted. The tallies showed it. With held packets, one run had 108 and 6,676, and
  the frozen tile appeared.
- **Five seconds seemed a fair time for a store to come back.** It would have excused most of the stalled
  streams. The limit is now the 2 s that everything else gets.
- **Two findings were the recorder's own.** It dropped the packets that it was holding when a person
  left, which looked like loss in a drain; and it recorded one outage as two. Both were mended in the
  recorder, and no check was changed for them.

## The excuses are withdrawn

Three commits had taught the judge to excuse one missing index in a drain, if the audit holds up that
publisher's packets and the viewer left or switched within 50 ms. The rule never showed that the missing
packet was one that the audit had held, so it would also have excused a drain that lost it. It is gone, and
`seamless` again wants every index. The two seeds above would be reported again, and the record then shows which it was.

A drain's successor was also blamed for any fault in the 50 ms before clients heard of it. The log has the
time of its claim, on the same machine's clock, so it now answers for exactly the faults since then.

## Two runs on starved cores

While the fixes after aacd9fb went in, two full audits were broken on four and on eight shared cores, with clients that lagged by seconds. P1 to P5 held, promises of time did not, and neither record was traced.
Their seeds passed on an idle machine of 32 cores, once each: 3188197311 with `HOSTS=1` at 3d8de5e, and 3713896901 at c3bddc3. The code had changed in between.

## Sharing the simulator's harness

A review proposed that the audit keep only its judge. It had a launcher of its own, `audit/cluster`, so each new role, flag or fault had to be taught to two.
That launcher differed from `internal/cluster` in four ways, each of which is part of what the audit tests. Each became an option or a method there:

| The audit | In `internal/cluster` |
| --- | --- |
| Starts every node in a network namespace of its own, from one process | `Config.Namespaces`, which also cuts and drops packets |
| Notes a node that exits by itself, and goes on | `Config.OnExit` |
| Starts and founds shards in the middle of a run | `AddShard` |
| Lets a killed store node find its mark again, where the simulator makes each kill a power cut | `Config.Env` |

The faults themselves are now written once, as methods of `cluster.Process`: signals, stutters, slow syncs, and empty, old or damaged disks. What remains in `audit/faults` is the plays, which choose victims and moments.
We kept those apart from the simulator's scenarios. A play reacts within milliseconds, as to a claim in the leader's log, while a scenario is a timetable that many machines must agree on.

Three things changed in the run itself. On loopback all nodes now share 127.0.0.1, where each had an address of its own. Commands such as `lantern init` run on the clients' host. A store node learns its id from `lantern init` and its disk, and no longer from `--id`.

The audit also takes the simulator's controls. A core's standstill makes a missed limit doubtful, as the clients' own lag did already. Unlike the simulator, the audit never passes on such a discount: the run is void.

### Why the crowds remain two

They have in common only a person who joins and a camera that sends, which is 380 of the audit's 2,150 lines. The rest is scripted meetings, failing lines, the app's server and the tapes, which the simulator has no use for.
What can be shared is a client that knows no judge, and that is shared: the Go client, and `sim/phone` for LiveKit's protocol.

The simulator's crowd is not such a client. It is half of its checker: 21 of its 27 files call that, in 111 places. To carry thousands of people on a core, it does these things:

| The simulator's people | So an audit of them would |
| --- | --- |
| Have the checker decrypt each datagram, and hand the client the plain text (`Trace.Opened`) | Trust the other judge's SRTP for all that the application gets |
| Keep only the first bytes of a frame (`Trace.FrameBytes`) | Never see a whole frame from the library |
| Send payloads that the checker makes | Share that judge's idea of what is intact |

We planted one defect to see whether that matters: the Go client joined a frame's packets in the order of their arrival. The simulator played 8 people in HD behind 2% loss, and said that every promise held. The audit, with 8 people in HD, had 399 findings of `media`.
With its small frames the audit missed it too, in 7 s. So two cameras of the distant call now send frames of three packets, and the short audit catches it.

Each of the three could be switched off for the audit. What would then be left to share is the 380 lines, behind an interface for those 111 calls.

## What the short audit could not meet

The full audit takes 13 minutes, so CI plays a short one. That had no loss of every gateway, and so no route in the media. Bug 2920, a route with timestamp 0, got through. Neither audit had DTX, and both had parity only for a lossy viewer's first keyframe after a crash.

One more room now has four people in VP9. Two are 160 ms away and have packets held up, and two talk and rest by turns. We added a room, and left the others alone, since a distant stream needs a looser limit: the audit itself holds its packets for up to 600 ms.
`TestEveryKindOfPacketKeepsThePromises` fails on 614bbe3f with six findings of `P5 clocks`. It also fails if a tally of any kind of packet is 0, so the next change of the protocol cannot pass unseen.

- **A wrong timestamp steps back for only half of the day,** since the room's clock wraps in 25 hours. The judge now also refuses a leap of more than the audit has lasted.
- **The first excuse for dead gateways was too wide.** It counted every recovery from their return. A model that had not written it pointed out that people with a standby need no gateway, and that a single crash needs no route from the media. The play now crashes twice.
- **A hole in a drain was reported for four people who had just left.** The talker's packets came half a second late, and filled the same hole for all who stayed. Unlike [the excuses that we withdrew](#the-excuses-are-withdrawn), the new one needs that evidence from another person's record.
