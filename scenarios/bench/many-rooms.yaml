# A kill of a worker with about 1,510 rooms, whose successor has as many of its own. Needs about 16 cores.
# For the same people in a tenth of the rooms, use count 302 and size 20.
name: many-rooms
seed: 1
duration: 8s
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {name: pairs, count: 3020, size: 2, cameras: "50%", talkers: 1, tiles: 1, media: light, layer_switch_every: 3s}
faults:
  - {at: 5s, do: kill, target: "worker:busiest"}
