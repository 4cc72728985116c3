# 4627. One machine took twice its share of a lost zone

**Found by** the whole fleet's run, whose last machine took 4,732 people and dropped 33,803 packets. In three runs of one cell the fullest took 1.3 to 1.8 times the mean.

**Cause.** A room's standby is chosen when it has one person. A worker's duties were also counted over all zones together, and not by host. So a host that stood by for a very large room had a full share of that zone's small ones too.

**Fix.** While the fleet is calm, the leader adds up what each host would take if a zone were lost. Where that is over its share by 15% and 250 people, some rooms' two standbys change places. Their clients have paths to both already.

| In virtual time, 24 workers on 12 hosts, with rooms of up to 1,000 | Fullest host, before | After | Its share |
| --- | --- | --- | --- |
| First population | 1,075 | 997 | 776 to 796 |
| Second | 1,725 | 1,176 | 951 to 959 |
| Third | 1,761 | 1,054 | 886 to 893 |

**Not chosen.** A takeover could choose between the two standbys by itself. But the second has no copy of the room, so the leader would send logs just when every millisecond counts.

**Not a bug.** A new leader once sent all 45 rooms without a standby to one worker. It knew the loads from the heartbeats. That worker had been added lately, so it was probably the emptiest by far. Rooms now have two standbys, so few are placed that way.

**Cost.** Each swap sends the room's people a route, and the new first standby a copy. Browsers pair again, and Firefox restarts ICE for that. With two zones there is nothing to swap, and a host's share goes by its workers' seats, whatever its network can pass.

**Test.** `placement.TestNoHostTakesFarMoreThanItsShareOfALostZone`.
