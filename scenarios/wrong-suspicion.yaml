# A hundred times, a healthy and loaded worker is cut off from the other servers for long enough to be
# suspected, and its successors load its rooms. Nobody switches layers, so no keyframe is due. Needs about 8 cores.
name: wrong-suspicion
seed: 41
duration: 114s
cluster: {workers: 3, gateways: 2, store_nodes: 3}
rooms:
  - {name: small, count: 200, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: light}
  - {name: teams, count: 40, size: {min: 10, max: 150, mean: 28}, cameras: "35%", talkers: 1, tiles: 3, media: light}
faults:
  - {at: 3s, do: isolate, target: "worker:busiest", for: 45ms, times: 100, every: 1100ms}
