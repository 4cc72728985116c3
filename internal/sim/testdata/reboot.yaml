# The only store node's host loses its power, and is started again.
seed: 6
duration: 5s
cluster: {workers: 2, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 4, size: 3, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s}
faults:
  - {at: 500ms, do: lose, target: store, host: 1}
