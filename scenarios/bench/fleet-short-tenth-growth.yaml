# A tenth of fleet-short.yaml, of whose small rooms a third begin while a shard is added.
# Start three more store nodes yourself, and run `lantern init` and `lantern shards set` about 5 s into the measured time.
# The shard takes rooms once the workers and gateways have been restarted with it in --store.
name: fleet-short-tenth-growth
seed: 11
duration: 40s
cluster: {workers: 30, gateways: 11, store_nodes: 3, loops: 1}
rooms:
  - &small {name: small, count: 2000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {<<: *small, name: later, count: 1000, joins: {at: 4s, over: 20s}}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 20s}}
faults:
  - {at: 6s, do: kill, target: "worker:any", restart_after: 5s}
  - {at: 25s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 33s, do: kill, target: "store:leader", restart_after: 3s}
