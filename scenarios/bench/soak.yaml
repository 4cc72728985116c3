# The load of the recovery-light scenarios for half an hour, in which no worker may be declared failed. Needs about 16 cores.
name: soak
seed: 1
duration: 30m
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {name: small, count: 198, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: light, layer_switch_every: 3s}
  - {name: teams, count: 68, size: {min: 10, max: 150, mean: 28}, cameras: "35%", talkers: 1, tiles: 3, media: light, layer_switch_every: 3s, resubscribe_every: 20s, churn_every: 200s}
  - {name: webinars, count: 4, size: 250, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s}
