# Failures that looked healthy

Each of these left every probe green. They were found by running the product as an operator would.

## A log that nobody reads

`slog` writes under a lock, on the caller's goroutine. With standard error a full pipe, whichever goroutine logged next
stopped: a takeover, or the store's commit loop. `TestARoomIsTakenOverWhileNobodyReadsTheLogs` starts every role that way,
and before the change the store never became ready.

- A non-blocking descriptor changes a file description that is shared with the parent, cuts long lines, and does nothing for a stalled disk.
- A plain buffer loses the last line before `os.Exit`, which is the one that is wanted, and etcd exits from inside its logger.

So lines are buffered, up to 4 MiB, and an error waits up to 20 ms to be written. Once that has timed out, no other waits until
the buffer has emptied: 10,000 errors against a stuck reader cost 20 ms in all. A panic's trace is written by the runtime and can
still block, but that process has stopped its heartbeats. Apart from logging, each role's main loop marks its progress, and 2 s without any fails `/readyz`.

## Settings

`turn://host:3478` passed a check for the prefix `turn:`. A browser throws on it, and so makes no connection at all, even
where UDP is open. The check is now the grammar of RFC 7065.

For a misspelt `LANTERN_` variable we weighed refusing only near misses, by edit distance. That lets through a guess such as
`LANTERN_PUBLIC_IP`, which is the same mistake. Servers refuse every unknown one, except those that Kubernetes makes up for a
service. The tools do not, as they run inside apps that use the prefix for themselves.

## The relay

TURN credentials must outlast a call ([assumptions.md](assumptions.md)), so shortening them protects little. What matters is where the relay can send.
`TestTheShippedRelayReachesOnlyMediaPorts` runs coturn in a network namespace of its own, against its own listeners on loopback.

| Configuration | Another machine | TCP | A worker's other UDP ports |
| --- | --- | --- | --- |
| A secret and a realm | Reached | Given | Reached |
| `turnserver.conf` | No | No | Reached |
| With `firewall.nft` | No | No | No |

We expected coturn's peer rules to take ports. They take only addresses, hence the second file.

## A rollout on Kubernetes

The store's pods must start together, since none is ready without the others. But the controller updates a `Parallel` set
from the highest number down, whatever the lower ones are doing, and deletes rather than evicts. Against the real StatefulSet
and disruption controllers (1.34), with pods' readiness set by hand and `store-0` unready:

| Manifest | After a change of image |
| --- | --- |
| Rolling update | `store-2` was deleted too: one voter of three |
| `OnDelete` | Nothing was deleted |
| Then `roll-store.sh` | It replaced `store-0`. While that stayed unready, the API server refused to evict `store-1`. Once it was ready, the rest followed |

`OrderedReady` was not an option: `store-0` would wait for a quorum that cannot start. Calling a node ready without a quorum
would blind the budget. The names with a final dot were tried on three real nodes, a gateway and a worker, through a restart.

## Figures and alerts

One binary registers every role's metrics, so each gateway and store node reported a worker's load of 0, and a mean of 80% read as 30%.
A job filter in the dashboard would mend that panel and leave the trap for every operator's own query. Each process now exports only its
role's, and the panel keeps a filter for fleets with older builds in them.

The certificate's expiry was set when the files were read, and they are read at a handshake. A process whose links were all open kept the old
date, and its alert, after a rotation. The metric now looks when it is scraped. Rotation also checked that the old certificates were
valid, so it refused expired ones and pointed to `init`, which pointed back. With certificates that expired under a running cluster, `add` and `use`
back to back brought every node to the new ones without a restart, and a node that was then killed joined again.

## Cordons

A drain names a process, so a bad machine took rooms again once its supervisor restarted it. Making every drain outlast a restart would
break the upgrade, which is a drain and then a restart. A flag on the machine would need a login on the machine that is suspect. So a cordon
is a second kind of drain, by name. It needed no new store format: workers' ids are odd, so an even hash of the name goes in the same
list, where an older leader sees only a worker that it does not know.

## `lantern dev` on a chosen port

Links died with each restart, as the gateways' ports and the keys were new. Fixed ports counted from the page's would collide with
an app's own (3000 is followed by 3001), and could land on ports that browsers bar. So the page's port proxies the gateways, and the
keys are kept for each port in the user's cache folder. Without `--port` nothing is kept, and clients dial the gateways directly.

## A gateway with a mistyped `--store`

It is ready, though it can admit nobody. From the inside, a wrong address looks like a store whose every node is down, and a gateway that starts
then must be ready, or Kubernetes would send it none of the resumes that keep calls going. Making it unready until it has heard some node would trade
a promise for a typo, so we left it. The first client that resumes on it shows it a worker, which vouches for the store, and the gateway then turns
unready. So a rollout stops after its first step, and `LanternGatewayCannotReachStore` pages after two minutes.

## A store node's restart, on embedded etcd

A restarted node verifies its database, and fetches what that lacks, before it votes. From start until every node votes again:

| Database | 1 of 3 restarted | Longest wait for a write meanwhile | 2 of 3 | All 3 |
| --- | --- | --- | --- | --- |
| Empty | 0.12 s | 10 ms | 0.6 s | 0.23 s |
| 700 MB | 1.6 s | 39 ms | 3.1 s | 3.1 s |

These are means of three runs of `go test -run '^$' -bench Restart -benchtime 3x ./internal/store/member`, on a shared
32-core AMD EPYC virtual machine, with the three nodes on loopback and one disk. A node with an empty disk also needs the time to fetch the whole database, at the rate that a follower's link can spare.

## What has been checked

| Files | Checked with | Not run |
| --- | --- | --- |
| Both `lantern.yaml` files | Lantern's own parser, in `make test` | |
| systemd units | `systemd-analyze verify` (systemd 252) | Under systemd |
| Kubernetes manifests | `kubectl apply --validate=strict` on a real API server (1.34) | On nodes: no pod was started |
| Helm chart | `helm lint`, and `helm install` and strict validation on that API server. Its configurations, with Lantern's parser | On nodes. The Prometheus operator's objects were not validated |
| Scrape settings | `promtool check config`, for machines | Those for Kubernetes |
| `roll-store.sh` | That API server, with the real StatefulSet and disruption controllers | |
| coturn's files | coturn 4.6 and nftables in a network namespace, in `make test` | With TLS or IPv6 |
| Dockerfile | Its `go build` line | `docker build` |
| Alerts | `promtool test rules` (Prometheus 2.42). Their metrics exist and start at zero, in `make test` | |
| Dashboard | Its queries, on Prometheus scraping a live cluster | In Grafana |
