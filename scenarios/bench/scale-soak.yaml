# Three workers, each with the busiest hour's 2,000 people and 150 rooms, a third with media, for half an hour. Needs about 20 cores.
seed: 10
duration: 30m
cluster: {workers: 3, gateways: 1, store_nodes: 3}
rooms:
  - {name: small, count: 330, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 65%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 105, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 65%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 5, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: light, without_media: 65%, layer_switch_every: 3s, churn_every: 600s}
