# 804. Two faults around standbys, and six more false alarms

**Found by** two runs of the audit side by side on six cores: seed 1106949260 with `--hosts --people 70`, and seed 645553651 with 60 people and 42 plays, of which half were storms.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| With every gateway frozen, only 45 of 117 streams came back, and another time 107 of 144 | The rooms went to the standby that they had had a second before. It still had its pairs and nominated them, but the Go client followed only the standby of its last route | It also follows the last four. It still lets their pairs lapse | `TestAFormerStandbyThatStillHasItsPairMovesMedia` |
| Two clients were nominated with a value below those of earlier epochs | The claim had dropped their keys, and their checks of the standby came just after it. The new owner took them for newcomers, whose rank is 0. They had to make new transports anyway, so no media was lost | An owner ignores a check under an earlier epoch's name for a transport that has no keys | `TestAnEarlierOwnersClientIsNotNominatedWithoutKeys` |
| With every gateway frozen, only 77 of 147 streams came back | The audit's mistake. That crash dropped the keys of those who had stayed longest, as [the limits](../../docs/limits.md) allow, and a handshake needs a gateway | Those who make new keys during the gap are not counted. Another check judges whether they should have had to | The same record passes |
| Two rooms were "taken from a healthy worker" | The audit's mistake. A claim had committed just as the store lost its quorum, and reached no worker. After the comparison of logs the store [claimed the rooms again](../../docs/store.md#old-disks), as it must | That is allowed if no client heard of the first claim, and the epoch leaps | `TestOnlyAClaimThatNobodyHeardOfMayBeMadeAgainAfterAComparison` |

The first two tests failed before their fixes.

**Not traced.** We do not know why the store left the standby that it had just named. Both times that worker had started 5 s before, one owner had all the rooms, and the machine was busy.
Had it chosen a worker that was never their standby, they would have needed a gateway. The manual allows that, and the audit does not.

## In storms on separate hosts

Seed 4154473320, with `--hosts --people 60` and 35 plays of which 15 were storms, showed two more mistakes of the audit's. Its record passes now.

- **An epoch leapt, though no two store nodes had restarted together.** The audit gave a killed node 2 s to catch up. This one took 7 s, since the node that it copied from was starved, and a second was killed meanwhile.
  The 2 s now count from the end of any hindrance in the store that was in force as the node started. `TestOnlyAHindranceInTheStorePutsOffANodesReturn` has that.
- **Four streams "skipped a packet in a drain".** They were streams of repairs, whose first packet under the successor came 5 s after the drain, while the audit was dropping 30% of what that worker sent.
  A hole is now also excused if the worker was hindered between the stream's last packet in one epoch and its first in the next.

## A node that is stopped, and comes back on an old disk

One run of seed 3423056270 had 23 leaps of epochs and 28 handshakes that the audit could not explain, when workers were killed just after a store node in a storm. Its record was not kept.
In another run, that storm first stopped a second node and gave it an old disk. We played just that, with the kill 320 to 450 ms after the first node's start, and got the same verdict five times of five.

The audit took any node that was stopped cleanly to be back in 300 ms. But one whose disk no longer matches must catch up as after a crash, so the store was right to compare logs. It now gets the same 2 s.
`TestAStoppedNodeIsBackAtOnceOnlyWithItsOwnDisk` has that, and the second record passes.

## Keys that were dropped in an epoch that the client missed

Another run of that seed said 30 times that slots had gone back to their first SSRCs. A crash had dropped worn keys while those clients had no gateway, and the room was drained a second later.
So the route without keys came from the drain's successor, and the audit allowed one only from the claim that drops them. It now looks at every claim since the client's last route, as its check of handshakes already did. That record passes.
