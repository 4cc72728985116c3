# real-storm.yaml with cameras in VP9, at the rates that the browser SDK gives it. Needs about 32 cores.
name: vp9-storm
seed: 21
duration: 26s
cluster: {workers: 3, gateways: 2, store_nodes: 3, loops: 10}
rooms:
  - &room {name: small, count: 330, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, vp9: true, without_media: 75%, layer_switch_every: 3s, network: {delay: 40ms, jitter: 2ms, loss: 0.2%}}
  - {<<: *room, name: teams, count: 114, size: {min: 10, max: 150, mean: 28}, cameras: "35%", resubscribe_every: 20s, churn_every: 200s}
  - {<<: *room, name: webinars, count: 6, size: 250, cameras: 2, tiles: 2}
faults:
  - {at: 14s, do: pause, target: "worker:busiest", for: 10s, media_ahead: 10s}
