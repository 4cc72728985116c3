# 4760. A cell whose network is full collapses (open)

**Found by** [pushing one cell](../where-the-time-goes.md#one-cell-pushed-until-it-breaks) on separate machines, once with more people and once with more media.

**Showed as** gaps of seconds for people who were already in calls, although newcomers should be refused first.

| | `limit-people.yaml`, at d0ac8bc5 | `limit-media.yaml`, at 216067f1 |
| --- | --- | --- |
| Joins were refused as `FULL` from | 105,000 people | 790,000 packets a second |
| A kill's gap at p99, before and at the end | 249; 11,928 ms | 319; 12,485 ms |
| People who lacked media at the end | 1,494 | 1,171 |
| Changes that were still pending | 3,206 | 70 |

Nothing that was confirmed was lost, and no session ended.

**The cause is not traced.** In the first run a gateway's machine and a client's dropped tens of thousands of packets at their tunnels, and none was short of cores. Most of the second run's largest incidents had a clients' machine that lost time.
No worker can see those queues, so the machines may be the whole cause. But placement moved 812 rooms as `unreachable` and 1,520 as `impaired` in the first run, and 1,018 and 771 in the second. Each move adds packets. Whether lantern deepens the jam is the first thing to find out.

**No fix was tried, and it has no marked test.** It needs links with a limit on packets, like the rig of [bug 4681](4681-a-crashed-gateways-clients-jammed-the-others.md).
