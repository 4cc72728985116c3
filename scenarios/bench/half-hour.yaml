# A dozen workers at peak for half an hour, with no fault: no healthy worker may be failed. Run it on
# separate machines, with 1% loss between servers and a neighbour that takes CPU in bursts. Needs about 100 cores.
name: half-hour
seed: 42
duration: 1800s
cluster: {workers: 12, gateways: 6, store_nodes: 3}
rooms:
  - {name: small, count: 1200, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 85%, layer_switch_every: 3s, churn_every: 900s}
  - {name: teams, count: 420, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 85%, layer_switch_every: 3s, resubscribe_every: 60s, churn_every: 900s}
  - {name: webinars, count: 21, size: {min: 100, max: 1000, mean: 255}, cameras: 3, talkers: 1, tiles: 2, media: light, without_media: 85%, layer_switch_every: 3s, churn_every: 600s}
