# Scaling: one room of 1,500 on one worker, with a tile for each loop. Needs about 18 cores.
name: loops-8
seed: 9
duration: 8s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 8}
rooms:
  - {name: room, size: 1500, cameras: 8, tiles: 8, media: {kbit: 500}}
