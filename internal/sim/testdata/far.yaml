# Clients that are 60 ms from the servers, each way.
seed: 7
duration: 3s
cluster: {workers: 1, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 4, size: 2, cameras: 2, tiles: 1, media: light, layer_switch_every: 500ms, network: {delay: 60ms}}
