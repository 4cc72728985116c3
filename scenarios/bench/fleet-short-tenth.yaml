# A tenth of fleet-short.yaml, with each count rounded up. docs/scale.md has its runs.
name: fleet-short-tenth
seed: 11
duration: 135s
cluster: {workers: 30, gateways: 11, store_nodes: 3, loops: 1}
rooms:
  - {name: small, count: 3000, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 950, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 47, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 2s, over: 20s}}
faults:
  - {at: 4s, do: add, target: worker, count: 2}
  - {at: 40s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 50s, do: pause, target: "worker:largest-room", for: 10s}
  - {at: 65s, do: kill, target: "worker:2", restart_after: 5s}
  - {at: 80s, do: kill, target: "gateway:busiest", restart_after: 5s}
  - {at: 95s, do: kill, target: "store:leader", restart_after: 5s}
  - {at: 95s, do: kill, target: "worker:any", restart_after: 5s}
  - {at: 115s, do: upgrade, target: "worker:5", wave: 3}
