# One cell of fleet-cells.yaml: 60,000 people, with the faults closer together. It fills a machine of 32 cores.
# Its warm-up is an overload, six times as fast as its share.
name: one-cell
seed: 11
duration: 180s
warm_up_rate: 3000
plant: true
cluster: {workers: 30, gateways: 6, store_nodes: 3, loops: 1, cells: true, zones: 3}
rooms:
  - {name: small, count: 1380, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 437, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 22, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
  - {name: small-rush, count: 1620, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s, joins: {at: 2s, over: 60s}}
  - {name: teams-rush, count: 513, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s, joins: {at: 2s, over: 60s}}
  - {name: webinars-rush, count: 25, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s, joins: {at: 2s, over: 60s}}
  - {name: all-hands, count: 3, size: 1500, cameras: 4, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, joins: {at: 62s, over: 20s}}
faults:
  - {at: 15s, do: stutter, target: "worker:busiest", stop: 250ms, period: 1s, for: 25s}
  - {at: 30s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 64s, do: add, target: worker, count: 2}
  - {at: 88s, do: kill, target: "worker:busiest", restart_after: 5s}
  - {at: 96s, do: pause, target: "worker:largest-room", for: 10s}
  - {at: 110s, do: kill, target: "worker:2", restart_after: 5s}
  - {at: 120s, do: kill, target: "gateway:busiest", restart_after: 5s}
  - {at: 130s, do: kill, target: "store:leader", restart_after: 5s}
  - {at: 130s, do: kill, target: "worker:any", restart_after: 5s}
  - {at: 142s, do: upgrade, target: "worker:5", wave: 3}
  - {at: 156s, do: upgrade, target: "worker:2", wave: 1}
  - {at: 157s, do: pause, target: "worker:zone", for: 15s}
  - {at: 157s, do: pause, target: "gateway:zone", for: 15s}
  - {at: 157s, do: pause, target: "store:zone", for: 15s}
