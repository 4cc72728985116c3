# Everybody's microphone is open, through a drain and a crash. No first frame of a turn may be lost.
seed: 1
duration: 14s
cluster: {workers: 3, gateways: 1, store_nodes: 1}
rooms:
  - {name: calls, count: 6, size: 6, cameras: 1, talkers: 1, open_microphones: 6, tiles: 1, media: light, churn_every: 40s}
faults:
  - {at: 4s, do: drain, target: "worker:busiest"}
  - {at: 8s, do: kill, target: "worker:busiest"}
