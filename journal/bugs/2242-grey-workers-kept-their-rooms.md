# 2242, 2245 and 1137. Grey workers kept their rooms, or were given more

**Found by** models that narrowed a worker's link, and dropped what it received.

## 2242. A lone room hid a full link

**Showed as** a gap p99 of 12 s in a room of 40, whose worker's link was halved for 10 s beside an idle worker. With a real queue and no other worker, it was 18 s.

**Cause.** A worker counted as impaired only if two rooms suffered, so that one office could not condemn it. But the balancer leaves a large room alone on its worker, and that room is the likeliest to fill a link.

**Fix.** One room is enough if no other has been measured. The same two runs then had 0.9 s and 6.2 s, once each. The rule of ten people and a majority stays.

**Cost.** An office that is alone on a worker, and fills its own line, has its room moved once, which loses no packet. To count clients' networks would avoid that, but an office behind a VPN and a carrier's NAT each defeat it, in opposite ways.

**Other rules that count rooms.** We read all of `health` and `placement`. `unreachable` counts people, and a rescue judges each room by itself, so neither needs a second room. A room that has fled once is not believed again, alone or not, and that is meant.

## 2245. Loss on the way to a worker was not seen

**Showed as** freezes that went on for 40 s on a worker that lost a fifth of what it received.

**Cause.** Only what viewers said of their own downlinks was read.

**Fix.** Somebody also suffers while a tenth of about her last 100 packets to the worker are missing. Her transport-wide feedback is numbered as her media is, so it counts too, and a webinar's three cameras are not the only witnesses.
A hole counts as three feedback packets at most, or 32 of media, so that one outage is no loss rate. A first try did not take back packets that came out of order, and found every sender suffering on a clean link.
A second judged by 50 packets and holes of three. Among 200 seeds, that took a viewer with 2% loss for a sufferer several times, and it counted too little where frames were reordered.

**Cost.** Two additions for each packet received. A mere viewer takes 5 to 10 s to show it.

## 1137. A worker whose link had been full was filled again

**Cause.** An emptied worker looks well, so after its minute the balancer gave it as much as before.

**Fix.** The leader keeps the load at which its clients suffered. For half an hour it is avoided from 60% of that, as `link`. That counts the rooms on their way to it: by the load in its heartbeats, the balancer overshot every time. An avoided worker is still used before anybody is refused.
The worker could instead take its rate of that moment for its `--bandwidth`. But a passing fault would then shrink the fleet's capacity, and have joins refused.

**Left.** A link that has never been full has no known size, so the first time still costs a gap. A new leader has forgotten the load.

**Tests.** `TestAWorkerIsImpairedOnlyIfMostOfItsRoomsSuffer`, `TestLossOnTheWayToTheWorkerIsSeenInSendersAndInViewers` and `TestAWorkerWhoseLinkHasBeenFullIsNotFilledAsFarAgain`.
`e2e.TestAWorkerThatLosesWhatItReceivesIsEmptied` plays 2245 on real processes, and `e2e.TestAWorkerWhoseLinkWasFullIsNotFilledAgain` plays 1137. Both fail on the servers of b198e301.
