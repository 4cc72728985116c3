# Scaling: one room of 1,500 on one worker, with a tile for each loop. Needs about 10 cores.
name: loops-4
seed: 9
duration: 8s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 4}
rooms:
  - {name: room, size: 1500, cameras: 4, tiles: 4, media: {kbit: 500}}
