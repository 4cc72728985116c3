# Workers are 135 ms from the store, and are added and upgraded for ten minutes. None may be failed.
# They are as far from each other, where no drain can keep its promise, so the rooms have no media.
name: far-workers
seed: 60
duration: 600s
cluster: {workers: 3, gateways: 1, store_nodes: 1, loops: 1, round_trip: 270ms}
rooms:
  - {name: meetings, count: 6, size: 2, cameras: 1, tiles: 1, media: light, without_media: 100%, layer_switch_every: 3s}
faults:
  - {at: 10s, do: add, target: worker, times: 2, every: 290s}
  - {at: 20s, do: upgrade, target: "worker:all", times: 10, every: 57s}
