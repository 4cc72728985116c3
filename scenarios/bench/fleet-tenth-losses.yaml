# fleet-tenth.yaml's load, with losses of many workers and of machines. Needs 81 hosts: 32 for clients, then 3 for
# the store, 16 for gateways and 30 for workers. Cut hosts 33, 51 and 52 off for 6 s, and later destroy host 80.
name: fleet-tenth-losses
seed: 10
duration: 85s
cluster: {workers: 30, gateways: 16, store_nodes: 3, loops: 2}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 70%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 90%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 12s}}
faults:
  - {at: 20s, do: kill, target: "worker:12", restart_after: 5s}
  - {at: 35s, do: lose, target: store, host: 33}
  - {at: 35s, do: lose, target: worker, host: 51}
  - {at: 35s, do: lose, target: worker, host: 52}
  - {at: 58s, do: lose, target: worker, host: 80}
