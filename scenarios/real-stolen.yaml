# HD calls on busy workers that lose 5% of their time in bursts, as cloud machines do. Needs about 16 cores.
name: real-stolen
seed: 25
duration: 24s
cluster: {workers: 4, gateways: 2, store_nodes: 3, loops: 2, cores: {worker: 2}}
rooms:
  - &room {name: small, count: 80, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, layer_switch_every: 3s, network: {delay: 40ms, jitter: 2ms}}
  - {<<: *room, name: teams, count: 24, size: {min: 10, max: 150, mean: 28}, cameras: "35%"}
  - {<<: *room, name: galleries, count: 6, size: 25, cameras: 25, tiles: 24}
  - {<<: *room, name: webinar, count: 1, size: 200, cameras: 2, tiles: 2}
faults:
  - {at: 2s, do: steal, target: "worker:all", share: 5%, burst: 40ms, for: 20s}
