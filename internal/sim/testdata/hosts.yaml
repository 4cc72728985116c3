# Played on three hosts.
seed: 6
duration: 6s
cluster: {workers: 2, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 8, size: 3, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s}
faults:
  - {at: 0s, do: add, target: worker, count: 2}
  - {at: 2s, do: kill, target: "worker:busiest"}
