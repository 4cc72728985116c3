# Scaling: one room of 1,500 on one worker, with a tile for each loop. Needs about 6 cores.
name: loops-2
seed: 9
duration: 8s
cluster: {workers: 1, gateways: 1, store_nodes: 1, loops: 2}
rooms:
  - {name: room, size: 1500, cameras: 2, tiles: 2, media: {kbit: 500}}
