# One cell with a kill every 20 s, to be played while the store's disks are made slower and slower. For separate machines.
name: limit-disks
seed: 34
duration: 120s
warm_up_rate: 3000
cluster: {workers: 30, gateways: 6, store_nodes: 3, loops: 1, cells: true, zones: 3}
rooms:
  - {name: small, count: 3300, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 93%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 1030, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 99%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 50, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: none, layer_switch_every: 3s, churn_every: 600s}
faults:
  - {at: 10s, do: kill, target: "worker:busiest", restart_after: 3s, times: 6, every: 20s}
