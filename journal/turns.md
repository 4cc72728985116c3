# A bound on each pass of a loop

## The problem

A pass did all that was waiting. After a takeover that is a keyframe for every viewer of a large room, and in a drain a handoff state and a heap of relayed
datagrams. Every other room on the loop waited. A pass of 150 ms also stops the heartbeats, and at 300 ms the loop takes itself for a zombie.

`internal/worker/fairness_test.go` runs one loop in virtual time, at 3 µs a datagram, with 320 viewers beside a room of two. The figures are the small room's longest wait for a frame.

| In the large room | Before | Now | By |
| --- | --- | --- | --- |
| Every viewer starts on a keyframe of 150 packets | 145 ms | 5 ms | A share of packets |
| 100 tasks of 1 ms come at once | 101 ms | 3 ms | A share of time |
| Its viewers need 1.3 times what the loop can send | 599 ms, and 48 frames of 450 | 6 ms, and all 450 | The share of packets, and shedding by room |
| It is exported with a keyframe still to send | Not measured | 6 ms | Steps of 32 members |

## Options

| Option | Verdict |
| --- | --- |
| A loop of its own for each large room | A room grows large where it is, and cores are fewer than large rooms at an all-hands |
| A deadline, checked between viewers | Needs a clock in the pure forwarder, and tests could not repeat it |
| A queue of datagrams for each room | Copies and encrypts what may never be sent |
| **Stop the flush after a number of packets** | A slot is already a cursor into its layer's cache, so the backlog is one more cursor, over the viewers |

Tasks are cut by time, since they have no natural unit. A room's tasks stay in order. Their share grows to half a pass, or a room that gets its audio from another loop could fall behind for good.

Shedding had to follow. Passes are now always short, so the loop never looks behind while one room drowns. Each room watches how long its own video waits, and sheds alone.

## What needed care

- A keyframe is live for 50 ms, and a slot that is playing takes no other. While the clock stood still through a long pass, every viewer saw it as live. With turns the last viewers would
  have missed it and asked again, so a slot judges a keyframe by the time at which its track joined the backlog.
- The timed work had a flush of its own, which doubled the share in every third pass: 18 ms in the third row. Stopping only between viewers still allowed a whole cache more: 12 ms. The flush now stops at any packet.

Not bounded: a pass's input, beyond its 512 datagrams, and the audio that they fan out to. Both are limited for each sender ([hostile-media.md](hostile-media.md)).
