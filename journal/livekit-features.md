# What an ordinary LiveKit app expects

A tour of 27 things that such apps do found these among the ones that failed.

## Limits on who may subscribe

| Option | Against |
| --- | --- |
| Each viewer's gateway obeys the publisher | lantern's own clients and WHEP players have no such gateway, and a talker slot needs no subscription |
| One list for each publisher, as LiveKit's message has it | The room would have to know LiveKit's rules for sids and later tracks |
| **A list of identities on each track** | Her gateway repeats the list for each track, and it is in the roster |

The room refuses other subscriptions, and owes the entries that clear the slots of those who lose a track, so a successor finishes that. The forwarder leaves the track out of their talker slots.
A review before it landed found three leaks. A new stay began with no limit, so the limit now rides in her token. The keyframe cache held pictures from before a viewer was let in, so a change of the list empties it, as a mute does.
And a hidden stay could subscribe as somebody's second connection and then replace its transport, which is now refused.

## Files

| Change | 5 MB took |
| --- | --- |
| Before: 200 KiB a second, after 1 MB | 21 s |
| A sender's first 8 MiB are not paced, and a worker passes on a burst of 16,000 datagrams | 7.5 s |
| Every second fragment is acknowledged at once | 0.9 s, where LiveKit's server took 1 |

**A wrong guess:** that one SACK for each batch of packets would do. Chromium sends at most four packets for each SACK, so its window never grew, and each message then waited for its commit.

**`rtc-node` cannot send 5 MB in a second, to any server.** It took 1.8 to 2.0 s on a quiet machine, and 2.3 to 2.6 s on four cores of a busy one. We suspected that acknowledging only commits kept its window small. With that switched off it took 2.6 s against 2.8.
A profile had 42% of both clients' time in `vsnprintf` and what that calls, on their network threads. The library has dcSCTP's text dump of packets in it, and `rtc-node` has no setting for its log.

| `TestMeasureAFile`, on four busy cores | Seconds |
| --- | --- |
| As it comes | 2.6, 2.3, 2.5 |
| CPU time of the sender's network thread alone, and of the receiver's | 1.5 and 1.6; 1.35 and 1.4 |
| With a preloaded `vsnprintf` that has a short cut for `%02x`, and nothing else changed | 1.3, 1.3, 1.3; 1.1 with no cameras |
| The worker is killed after 300 ms | 2.9, 2.6, 2.3, and whole |
| The gateway is | 4.8, 4.8, 4.9, and whole. That SDK holds its packets back for 3 s at a resume |

The 1 s above for LiveKit's server is Chromium's. `TestMeasureAFileAgainstLiveKit` gives both servers `rtc-node`, in turns. This was at 328c88bc3, on four cores that ran nothing else:

| Server | Seconds |
| --- | --- |
| LiveKit 1.13.11 | 1.40, 1.40, 1.40 |
| lantern, behind HAProxy and a relay | 1.64, 1.71, 1.63 |

So the target of 1 s is missed by both, and LiveKit's time is about what the client's network thread took in CPU above. Our further 0.25 s was not profiled. Only our path has a relay, a worker and a commit in it.

Files still go through the log, which is why they arrive once, whole and in order through a takeover at no cost. A room's log takes 256 KiB a second after 12 MiB, so a file beyond 8 MiB is still slow, and holds its sender's RPCs up.
Carrying streams outside the log was not built. The sender's gateway would have to keep each piece until every recipient's had it, and its crash would lose them.

## The rest

- **64 videos.** A call adds the second 32 slots only when it has more videos than slots.
- **Levels.** The owner announces them with each change of talkers. A change of 6 dB alone goes only to LiveKit's clients, at most every 600 ms, so ours get no more messages than before.
- **`UpdateSubscriptions`** is a private message from the admin API, which her gateway obeys. So it is ordered and survives handoffs, and the room has no new rule.
- **Not changed:** she still cannot change an attribute that the app's server has set, since apps may count on that. Hidden participants still get no private data, which would show that they are there.
