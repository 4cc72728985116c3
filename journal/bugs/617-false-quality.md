# 617. People with no media, or a long round trip, were shown as good

**Found by** probes that replayed other servers' bug reports, and by a model that tried the alerts.

| Showed as | Cause |
| --- | --- |
| A talker whose UDP stopped was `away` for 5 s, and then `good` for the rest of the call | His browser asked for a new transport, and the worker's verdict belonged to the old one |
| Somebody whose UDP was blocked from the start was always `good` | Whoever was not listed was good |
| At a round trip of 1.2 s the admin API said 100 ms | Samples of a second or more were dropped, and the first guess was shown as a measurement |
| `lantern_worker_participants_unreached` was 0 in 52 of 60 samples, with five browsers blocked | The SDK replaces a transport after 10 s, and the gauge counted a transport after 10 s |

Reading showed more of the same kind. Everybody was good after each handoff, beyond the hundredth entry of the list, and in a crowd if they sent nothing.
Nobody who only sent, or did neither, had a round trip at all. A Go client that stopped writing on an open track was `away` until it wrote again.

**The one cause** was that good was the default. Now it needs evidence: a working connection and a known round trip. All else is `unknown`.

## A round trip for somebody who receives nothing

| Option | Verdict |
| --- | --- |
| Receiver reference time reports (RFC 3611) | Only a sender answers them, so they miss somebody who does neither |
| ICE checks from the worker | It is a lite agent, and never learns the client's password |
| Padding on an idle slot, to draw receiver reports | It spends indexes and checkpoints in every quiet room |
| **The client reports the round trip of its own ICE checks** | Chosen. Both clients have it already, and it costs one message for each change of a fifth |

None of the rejected ones was built. The worker's own measurement wins while it is under 10 s old. A client can lie, but only about itself.
The same report says that checks go unanswered, which is the only way to see a dead downlink toward somebody who is sent nothing.
The round trip that spaces out repairs is unchanged: over a second, no repair comes in time anyway.

## Saying who is unknown

A new level in the list would have reached older clients, whose programs take any entry for trouble, and a newcomer would have been good until the next tick.
So `Qualities` has the highest id that it vouches for. Ids rise, so a newcomer is unknown with no message, and so is everybody after an `Attached`.

## Away

An ICE check counts as a sign of life here, since an idle client may send nothing else. It still does not count as presence, where a replayed check could keep a seat.
The quick rule of 1.5 s now needs the last packet to be media. A Go client that stops writing sends one receiver report 700 ms later.

**What failed.** After its link came back, a browser stayed `poor`. Its word that checks went unanswered was only withdrawn by frames, and it received none. A connection that comes up now withdraws it too.

Each new round trip was at first a message of its own, so an idle browser sent more than its beats, and a test of that failed once on a busy machine.
With a round trip that kept changing it sent 6 messages in 9 s, where the beats are 2. The first report now goes with that of the path, and later ones ride on the next ping.
Sending a report in place of a ping would have needed no new field, but nothing answers a report, so a dead gateway would have been found a beat later.
A change in the round trip of a browser that receives nothing now shows up to 5 s later. Unanswered checks are still reported at once.

**Tests.** `presence.test.ts` in the SDK, `presence_test.go` in `internal/e2e`, and `quality_test.go` in `client`.

**Cost.** Quality is unknown for 2 to 4 s after each join and handoff. A small room gets one more `Qualities` for each join, and each client sends one more report for each handoff.
A browser reads its statistics every 2 s. An older client that receives nothing stays unknown, and under an older worker everybody who is not in trouble does.
