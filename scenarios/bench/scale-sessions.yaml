# A twenty-fifth of the busiest hour, at its 2,000 people a worker, without media, on one machine.
seed: 10
duration: 36s
cluster: {workers: 12, gateways: 3, store_nodes: 3}
rooms:
  - {name: small, count: 1200, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: none, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 380, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: none, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 20, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: all-hands, count: 1, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s}
faults:
  - {at: 4s, do: kill, target: "worker:busiest", restart_after: 3s}
  - {at: 11s, do: kill, target: "gateway:busiest", restart_after: 3s}
  - {at: 19s, do: kill, target: "store:leader", restart_after: 3s}
  - {at: 19s, do: kill, target: "worker:any", restart_after: 3s}
  - {at: 27s, do: upgrade, target: "worker:all", wave: 3}
