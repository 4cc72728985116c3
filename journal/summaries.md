# "Why was this call bad?"

## The problem

The admin API had good figures during a call, and answered 404 once the person had left. The logs gave no freeze's length, started afresh under each worker, and showed a clean call for a viewer whose sender had the trouble.

## Who measures a freeze

| Option | Why not, or why |
| --- | --- |
| The worker alone | It would cover every client. But it cannot know what was repaired in time, or decoded |
| The browser's `freezeCount` | It is for a slot, which changes hands and falls silent at each mute, and it gives no times |
| The epoch gate's frames | The gate comes before the decoder, so a frame that lacks its reference passes. Some browsers have no gate |
| **The client watches its decoder, and the worker names the cause** | Chosen. Only the client knows that a picture stood still, and only the worker sees both ends |

Only the last was built. Standard clients get no `freezes` field, which an app can tell from an empty one.

The first rule for causes took any silence of the sender within a second of the freeze, and saw a viewer's dead link only once feedback came back on the same transport.
A test that cut the sender's uplink and then the viewer's downlink found no `link` freeze in one of two runs. Either flaw can do that, and we did not learn which had.
Now the longer of the two silences wins, and a replaced transport is itself a sign.

## How it outlasts a worker

| Option | Why not, or why |
| --- | --- |
| The client keeps its summary, and hands it over | Nothing is stored. But those who vanish or use standard clients would have none, and they are the ones whom support hears from |
| Put the figures in each checkpoint | A crash loses nothing, at up to two records a second for each person |
| Put them only in snapshots | No record at all, but a room's state would no longer be a function of its log |
| **Log tallies that add up, seldom when all is well** | Chosen |

A person's tallies come at 5, 10, 20, 40, 80 and 160 s, and then every 2 minutes. One with trouble in it goes within 2 s, and the next such after 10 s. Somebody without media logs none.
So a crash loses mostly time in which nothing happened, and the summary says how much. A drain hands the rest over with its other state. Clients number their reports and repeat them, so a crash can lose a recent freeze's cause, and not the freeze.

Ending a meeting for everybody is a common way to leave, and sends no `participant.left`. All of 3,000 summaries would take over 1 MB, and some web frameworks refuse 100 kB. So `room.ended` has the worst that fit in 60 KiB.

## Cost

`real-all-hands` has 1,658 people, a drain and a pause within 44 s, so it is nearly all first tallies and handoffs, the dearest case. Commits 937d69d6† and 31cd07df† ran in turns on 32 cores, with no time stolen.

| | Before | With summaries |
| --- | --- | --- |
| Committed by a store node, MB | 6.97, 7.05, 7.07 | 7.51, 7.23, 7.26 |
| Store's CPU, s | 32, 30, 29 | 30, 30, 29 |
| Workers' CPU, s | 102, 91, 89 | 92, 93, 89 |
| Gap p99 of the drain, ms | 117, 120, 187 | 126, 121, 110 |
| Gap p99 of the pause, ms | 324, 311, 351 | 329, 286, 306 |

Simulated clients keep no roster, and so report no freezes. The figure for 600,000 people is calculated, and was not run: a calm tally of about 30 bytes every 2 minutes, and about 50 bytes in a snapshot every 30 s, come to 1.2 MB/s for all shards together.

In the seeded simulation, with the work of all servers counted, asking for one summary took 19 to 190 µs among 3 people and 27 to 29 µs among 300. Ending the meeting took 0.07 to 0.23 ms and 1.6 to 2.8 ms. Each was run three times.
