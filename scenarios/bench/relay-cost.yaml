# What relays cost when every client goes through one. `make bench-relay` plays it in turns with a bare loop. Needs about 24 cores.
name: relay-cost
seed: 391
duration: 18s
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 4, relays: 4, cores: {relay: 1}}
rooms:
  - &room {name: small, count: 90, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, layer_switch_every: 3s}
  - {<<: *room, name: teams, count: 12, size: {min: 10, max: 80, mean: 25}, cameras: "35%", resubscribe_every: 20s, churn_every: 200s}
  - {<<: *room, name: webinar, count: 1, size: 200, cameras: 2, tiles: 2}
