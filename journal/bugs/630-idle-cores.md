# 630, 634: Tiles paused beside idle cores, and people locked out by a firewall

**Seen.** With HD media a worker paused tiles for 5 to 10 s at a load of 0.3. With its second UDP port closed, a third of its people never connected.

**Cause.** Both had one. A person was tied for good to one loop, and so to that loop's core and port. Loops were filled by head count, before anybody's cost was known.

**Fix.** Partitions are tasks that any core can take, behind one port: see [all-cores.md](../all-cores.md).

**Tests.** `scenarios/real-galleries.yaml` turns cameras on once everybody is in. Commit c2244db paused 30,143 tile-seconds in it, and the fix none.
`TestCamerasThatComeOnLateAreServedByAllCores` does the same in virtual time, and sheds five steps if no parked loop is woken. `TestEverybodyIsServedOnOnePort` has 400 clients on real sockets.

## Two more that were reported with them

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Drops on the way out were not counted | Linux hides a full interface queue from a socket without `IP_RECVERR`. That option also makes a client's ICMP error fail the socket's next call | `lantern_worker_send_queue_drops_total` reads the machine's `SndbufErrors`, and has an alert | `TestDropsInAnInterfacesQueueAreCounted`, in which the socket itself still sees none |
| A quota of cgroup v1 was ignored | Only `cpu.max` was read | Both versions are | `TestTheTightestQuotaCounts`, which read 8 cores for 2 |
