# Galleries of 25 among rooms of every size, whose cameras come on once everybody is in.
# Then one worker of four freezes, which leaves the others an estimated 80 to 90% busy. Needs about 32 cores.
name: real-galleries
seed: 24
duration: 28s
cluster: {workers: 4, gateways: 2, store_nodes: 3, loops: 3, cores: {worker: 3}}
rooms:
  - &room {name: small, count: 90, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, layer_switch_every: 3s, network: {delay: 40ms, jitter: 2ms, loss: 0.2%}}
  - {<<: *room, name: teams, count: 28, size: {min: 10, max: 150, mean: 28}, cameras: "35%", resubscribe_every: 20s}
  - {<<: *room, name: galleries, count: 20, size: 25, cameras: 25, tiles: 24, cameras_on: {at: 1s, over: 5s}}
  - {<<: *room, name: webinar, count: 1, size: 200, cameras: 2, tiles: 2}
faults:
  - {at: 16s, do: pause, target: "worker:busiest", for: 10s}
