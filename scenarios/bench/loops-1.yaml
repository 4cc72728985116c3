# Scaling: one room of 1,500 on one worker, with a tile for each loop. Needs about 4 cores.
name: loops-1
seed: 9
duration: 8s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 1}
rooms:
  - {name: room, size: 1500, cameras: 1, tiles: 1, media: {kbit: 500}}
