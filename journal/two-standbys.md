# Two standbys

## The problem

With [one standby](standbys.md), every change of it left a moment in which clients had no path to a worker in another zone.
When a zone was lost on separate machines, those who were last had no pair to their new owner and a frozen gateway, and waited 3.5 to 8 s.

| Window | Lasted | Bug |
| --- | --- | --- |
| After a takeover | A second, and then up to 17 s at the placer's pace | [4151](bugs/4151-no-standby-after-a-takeover.md) |
| After the standby's own failure | The same | [3271](bugs/3271-late-recoveries-with-no-gateway.md) |
| After a drain's claim | Until the successor's routes had arrived | [3202](bugs/3202-a-zone-lost-at-a-drains-claim.md) |
| Before a drain within a zone | A second or more, for browsers, which dropped the former standby | [2750](bugs/2750-a-zone-lost-during-a-drain.md) |

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Name the next standby with a crash's claim, as with a drain's | It puts a search for every room ahead of the claim, and every client's checks into the takeover. Clients still learn of it from the new owner, so the drain's window would follow every claim |
| Clients keep the former standby | A plain drain has no former standby. A browser also needs each next owner to outrank the last, and the former one ranks too low |
| Never move within a zone | An upgrade by zones moves each room twice, and the destination's zone can still be lost at the claim |
| A second standby only during a move | Every drain waits a second longer for its pairs, and crashes gain nothing |
| **Two standbys always, of which only one changes at a time** | It closes all four windows, and needs no new wait. It replaces the former standby, which the store worked out from its batches |

## The design

- The second is chosen as the first's standby, and then away from the owner. Among equals it is drawn by lot. It only keeps pairs: it has no copy of the room, and gets no readings.
- A claim for the first moves the second up in the same batch. Its number in the routes stays, so clients do nothing.
- A planned move makes its destination the first, as released clients expect, and keeps whichever of the two is farther from it. For a second a takeover prefers the one that was kept.
- The second is stored behind the first, in fields that the last release keeps and ignores. So it needs no cluster version, and protects the drains of that very upgrade as soon as the leader and the owner are new.
- A browser ranks the second above the first, so two takeovers in a row need nothing from the page.

## What failed on the way

| First try | What showed it | Now |
| --- | --- | --- |
| A new leader repeated whole records to all three workers | 355 bytes a room in the large fleet's test, whose limit is 200 | Each gets only what it uses: 187 bytes |
| The standby that moved up was sent its copy at once | 5,400 whole logs within the 3 s after a zone's loss | It waits for the paced naming of the next standby, or 5 s |
| A replaced standby passed its readings only to the new first | A crash 13 ms later went to the second, and the bill was estimated | It passes them to both |
| A room that left a borrowed worker went to its standby, though that was borrowed too | Crossed loans took one more round of 30 s | It goes home |
| A serving second came before a draining first | Released clients have no pair to the second | The first comes first |

It also let a second successor send within a second of the first, which was [bug 4723](bugs/4723-a-second-crash-went-back-to-a-left-ssrc.md). After two crashes in a second, somebody with no gateway therefore waits half a second.

## What it gains and costs

Commit 2fb2baa0 and its parent were played in turns, three times each, on four cores of a busy machine. That commit also has the fixes of bugs 4600 and 4601, which were not measured apart.
There are 1,200 people with no media, in three zones.

| | Before | After |
| --- | --- | --- |
| The leader's zone freezes: gap p99 in ms | 324, 331, 342 | 331, 337, 324 |
| A worker of another zone is killed 1 s later: gap p99 | 3,023, 2,990, 3,121 | 26, 24, 46 |
| The last person | 3,585, 2,991, 3,136 | 27, 24, 46 |
| Datagrams a second in a calm run, of all processes | 3,667, 3,721, 3,664 | 3,823, 3,960, 3,827 |

So an idle person costs about 0.13 more datagrams a second, which is a check and its answer every 15 s. Chromium checks each pair every 2.5 s, so its second should cost 1.1 kbit/s, as the first does. That was not measured.
A worker's loss changes the standbys of half as many rooms again, at the same pace. A plain drain waits up to a second for a second standby that has just been named.

## What is left

- With only two zones the second standby is in the owner's. If a move then replaces the first, and the owner's zone is lost before the routes have arrived, clients need a gateway.
- Clients confirm only the first standby. So a new second is [posted to everybody twice](bugs/4611-a-new-second-standby-was-not-posted.md). Somebody behind a frozen gateway who loses both hears of it only at her next gateway, or when the first changes. She keeps her first meanwhile.
- Released clients and workers keep one pair. Their people may need a gateway if the owner crashes within a second of the naming of a new first standby, as before a planned move, since the room then [goes to the second](bugs/4610-a-takeover-went-to-an-unpaired-second.md).

## Two doubts that we looked into

**A crash can give a room to a worker that an operator has drained.** That is meant, since its clients have a pair with it, and it passes the room on with no gap. The risk is that the operator switches it off once it shows no rooms.
In placement's model, with 4 to 30 workers, it stood by for no room from 0.6 s after that. `TestADrainedWorkerStandsByForNoRoomASecondAfterItIsEmpty` keeps it so, and we changed nothing.

**One rule will not do for `checkingFirst` and `onlySecondPaired`.** The longer doubt alone is [bug 4610](bugs/4610-a-takeover-went-to-an-unpaired-second.md). The shorter alone would replace the only standby known to people who are behind a silent gateway and read no routes in their media.
No test showed that, so we added `TestTheSecondStandbyIsKeptWhileASilentGatewaysPeopleKnowNoOther`.
