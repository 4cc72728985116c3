# Checking billing, routes, scalable VP9 and the new handshake from outside

## The problem

Thumbnails, the grid of requests and routes in the media had been tried only by their authors, and ten more mechanisms landed within an hour. Several changed tests had been read, but never shown a defect.
A model that wrote none of the product reviewed the designs, planted defects, and played each mechanism on real processes. It had three shared cores, so this says whether answers are right, and nothing of speed.
Each scene was played once. The rig and its judges are those of [the last check](outside-check-of-agents-and-cells.md#the-method), with simulated phones, recorders and a count of each client's bytes.

## Two changes from the manual alone

Having read only the manual, it had a locked room refuse a guest's screen, and had a tile resume on its lowest layer. Each had a test that failed first, and neither was kept.
The table in `CONTRIBUTING.md` led straight to `room/decide.go`. For forwarding it named only a package of 55 files, and no rig for the tests.

## Planted defects

| Changed test or checker | Defect | Result |
| --- | --- | --- |
| The browsers' stamp with two whites | Four frames in 48 are dropped and the gap is hidden, so pictures are decoded from wrong references | **Stricter.** Of about 195 pictures it shows 78 in VP8 and 143 in VP9 as spoilt, where the old stamp shows 49 and 97. A sound build has none |
| The wait for a skipped number, of 10 s | No gap is ever given up; the wait is 100 s | It caught the first and **missed the second,** since its bound was the product's own constant. It now has the manual's figure |
| Three crashes with no signalling | No route is posted to people with a session; none to people without | Each of the two tests catches its own |
| Layouts | Screens are ignored; muted cameras are drawn | Both are caught, the second only by the unit test |
| Late media in the simulator | Sound is replayed; an old tile goes on; sound is held for 2.5 s | `wrong_media` 39 and 5,113 times, and `late_media` 40 times |
| Queues in the simulator | A drain's successor is 260 ms late behind a standing queue of 57 ms | `slow_drain` 5 times, and the sound build passes |
| The same, behind a queue that is not the product's | A queue of 115 ms, with a sound build and with that late successor | It first **failed the sound build.** Now both runs are void, and only the second lists `slow_drain`. A queue that lasts to the run's end is still not excused |

The test of a large fleet was only renamed for cells. The verdict on gaps had been [shown defects](fair-verdict.md) already.

## Reading other people's code

| Against | Result |
| --- | --- |
| LiveKit's SDKs for Android and Flutter | Resumes, renewed tokens, empty requests for sections, the order of announcing and offering, and the numbers of packets all match |
| Its SDK for Swift | A request to resume aborts a resume that is under way, and only the first attempt resumes. Gateways had assumed that every client ignores a second request. That was mended |
| Its agents for Python | Registration, pings and assignments match. It could not be installed, so it has still not been run |
| VP9's payload format, as other servers quote it, and libwebrtc's reader of VP9 | The U bit allows a switch to the layers *above* a frame's. We read it as a switch to the frame's own, which is right for libwebrtc's patterns |
| RFC 5109 and 2198, and libwebrtc's receiver of parity; Opus's first byte; AV1's aggregation header; S3's conditions and multipart uploads; DTLS 1.2 | No mismatch. Except for libwebrtc, those specifications were not opened, and the code was compared with what the model knows of them |

## What held

| Mechanism | Method |
| --- | --- |
| Routes in the media | 54 rounds of crashes, pauses, drains and lost gateways, in most of which three of four people had no signalling. Two encrypted browsers with no sound and no gateway, through 18 kills of the three workers in turn |
| The same after an outage | 13 scenes with outages of 3 to 100 s, second crashes and drains, relays and 2% loss. No gap passed 1.8 s, counting the outage's rest |
| The grid of requests | 2,400 people on two gateways, through 16 rounds of up to three faults. Each of 1.2 million deliveries agreed with its sender's answer |
| Thumbnails | Ten steps of resizing, muting and limiting among crashes, drains and an outage, in VP9 from both browsers, encrypted, and in AV1. No picture was spoilt |
| Recording a change of codec | Twelve changes among 24 rounds of faults. No frame came twice, and at most 0.3 s in a row was missing outside the listed holes |
| Scalable VP9 | Both modes, with mutes, handoffs, 2% loss, recordings and LiveKit's encryption. No wait passed 231 ms |
| The new DTLS handshake | 45 cases against OpenSSL 3 in both roles, with equal exported keys, and against GnuTLS, whose keys were not compared. Each ran on b198e301 too, and only peers with no AES-128-GCM suite are newly refused. 184,000 fuzzed inputs crashed nothing |
| LiveKit's calls in the poller's turns | 24 phones through 24 rounds. All 42,954 packets came once and in order |
| A standby named at a drain | Twelve drains, each followed within 1.3 s by the loss of the new owner's zone. The longest gap was 0.5 s |
| Lossy and distant people at a crash | 44 people through nine isolated owners and nine pauses. Nothing was played twice |
| News of a join that lingers | 60 people through four kills and two drains, each 60 ms after a join. Nobody had to redial |
| The upgrade from b198e301 | 15 rounds in which each restart took either build, and then `upgrade finish` |
| Old and empty disks | 24 rounds of up to three faults, with zones 12 ms apart. Then eight losses of every disk and seven rollbacks of all, each just after a locked room was made, and with a restore after each loss. No lock was lost |

## What broke

| Bug | Showed as | Now |
| --- | --- | --- |
| [3040](bugs/3040-a-drain-in-a-silence-looked-like-loss.md) | A drain in a talker's silence skipped sequence numbers | Fixed |
| [3041](bugs/3041-a-new-era-billed-nobody.md) | A new era ended every running session with no bill | Fixed for rooms that are handed back |
| [3042](bugs/3042-worn-keys-make-a-phone-rejoin.md) | LiveKit's clients join again when their keys wear out | Stated in the manual. The audit still reports it |

The first two lay between a new mechanism and an old way for a room to change hands. The first came from one full audit, with seed 3423056270 at aae5743c†, which found nothing else. Its clients lagged, so it left the time limits in doubt.

People with no signalling stayed dark if a drain's successor died within about a second, since a route waited for the first tick after half a second. It is now [posted on time](bugs/2750-a-zone-lost-during-a-drain.md). In seven such rounds since, with the kill 0.7 to 1.2 s after the drain, no gap passed 0.12 s.

## Two more audits

Both ran on five shared cores. The growth of the store passed, with seed 2873363078 at 9352ca71†.

| Seed and commit | Result |
| --- | --- |
| 1543678794 at 431486df† | Broken by bug 3042 alone |
| 3143205413 at 2c3c8603† | **Broken, and not traced.** `history`: a room had dropped a position that was first seen 45.9 s before. That sighting came just after a loss of every gateway, so it may have been late. `P6 bystander`: two tiles waited 213 and 218 ms in a storm. Clients lagged, which left about 4,000 more gaps in doubt |

## Not tried

H.264 thumbnails, since the test's Firefox showed no H.264; scalable VP9 to a WHEP player; cells; the handshake with Safari, mbedTLS or wolfSSL.
