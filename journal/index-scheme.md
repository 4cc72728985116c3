# Packet indexes across owners

## The problem

A successor uses the dead worker's SRTP keys, because a browser takes new ones only in a DTLS
handshake. Under AES-GCM one (key, SSRC, index) on two packets gives away both plaintexts and the
authentication key (RFC 7714 section 8.4). The old owner may not be dead at all, and nothing can
recall its UDP. Two more promises pull the other way: sequence numbers keep rising, and media flows
through a store outage of any length.

The receiver sets the limits. Measured in Chromium 156 and Firefox ESR 153:

| Jump on one SSRC | Result |
| --- | --- |
| 300 or 900 | Recovers, but NACKs every skipped number |
| 2,000 to 32,000 | Recovers with no NACK and one PLI |
| 33,000 or more across a wrap | Audio and video dead for good |
| First packet with rollover count 1 | Dead |
| A zombie 500 or 900 behind | Chromium plays it; at 1,100 behind it is dropped |
| A zombie on an SSRC where the successor is silent | Chromium plays all of it |
| SRTCP index restarted at 0 | All of the successor's RTCP is ignored |

## What others do

No open SFU that we read carries an SRTP context across a crash.

| System | Indexes | Source |
| --- | --- | --- |
| LiveKit | Migration exports sequence numbers, timestamps and picture ids from a live node, but no SRTP state: the client makes a new handshake | `pkg/sfu/forwarder.go`, `rtpmunger.go` |
| mediasoup | Rebases each source onto the highest output; the state is in the worker's memory | `worker/src/RTC/SeqManager.cpp` |
| Signal | Shrinks any input gap that would move the output by 2^15 | `backend/src/call.rs` |
| Jitsi | Rewrites onto fixed SSRC slots; a moved participant gets a new transport | `SsrcCache.kt` |
| pion's restart demo | Saves the indexes every 2 s and resumes from them, with no reservation or fence, so by our reading it can repeat a nonce | `pion/webrtc-zero-downtime-restart` |

We differ in reserving indexes in a replicated log before they are used, as a database reserves ids.

## Options

| Option | Verdict |
| --- | --- |
| A new key or rollover count for each epoch | The simplest cure, but a browser can take neither |
| A fresh SSRC at every crash | Works in both browsers with no reservations. Sequence numbers restart each time, and with MID on the packets a zombie takes the slot back in Chromium |
| Blocks alone | A block is both the jump and the runway in an outage. 16,384 lasts 63 s of HD and allows one silent takeover; 4,096 allows seven and lasts 16 s |
| **Blocks, and a fresh SSRC when a block cannot serve** | Chosen |

A video block of 12,288 plus the guard of 2,048 fits twice below 32,768, with room for the receiver
report's lag. So two takeovers that deliver nothing need no roll, and the third rolls.

## Decisions that made it small

- **One limit.** A stream may go up to the lower of its ceiling and the receiver's last reported
  index plus 32,767. "The store is down", "too many takeovers" and "this client sends no reports" are
  all just a stream near its limit, and all end in the same roll.
- **An SSRC is its own generation.** Each claim opens a higher range, so "never go back" is a comparison.
- **The client confirms a roll before it is used.** Then the client knows every SSRC that was ever
  sent, and can name those that the log missed. A lie costs the liar a roll, and cannot repeat an index.
- **No MID on forwarded packets**, so Chromium drops an SSRC that has left the SDP.

## What failed

- **A drain handed over its bitmap of used indexes**, so that the successor could fill the old
  owner's holes. That is safe, but on an overloaded run the checker counted 1,006 slots whose first
  packet under the new epoch was below the old epoch's last. Now the gift has only the next index,
  and such a hole is filled over RTX.
- **Picture ids first jumped by the size of the index jump**, since a frame takes at least one index.
  Two crashes in a row then wrapped the 15 bits backward. The jump is now also capped by the time
  since the checkpoint. One second of slack was too little: replays from the keyframe cache beat
  120 frames a second.
- **pion/srtp behind a wrapper** was the plan (last in commit 032ad99). It guesses the rollover
  count unless told before every packet, and keeps a map entry for every SSRC that it is asked
  about, forged ones too. A microbenchmark had put its overhead at 70 ns, 2 to 3% of a packet.
  With 2,000 people on a worker its maps miss the cache. Calling the standard library's AES-GCM
  directly is about as much code as the wrapper was, and on `crash-storm.yaml`, three alternating runs each:

  | | Packets per CPU-second |
  | --- | --- |
  | pion/srtp | 68,100, 68,600, 70,500 |
  | AES-GCM directly | 76,500, 75,400, 76,600 |

  The Go client still uses pion/srtp, so every end-to-end test checks one against the other.
