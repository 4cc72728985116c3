# The runbook's upgrade, one process at a time, and then a crash. The test puts the new build beside a copy of this file.
seed: 11
duration: 12s
cluster: {workers: 3, gateways: 2, store_nodes: 3}
rooms:
  - {name: calls, count: 8, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, resubscribe_every: 5s, churn_every: 20s}
  - {name: chat, count: 1, size: 5, talkers: 1, media: audio, messages: {senders: 2, per_s: 5, bytes: 200}}
faults:
  - {at: 1s, do: upgrade, target: "store:all", binary: lantern}
  - {at: 4s, do: upgrade, target: "gateway:all", binary: lantern}
  - {at: 6s, do: upgrade, target: "worker:all", binary: lantern}
  - {at: 11s, do: kill, target: "worker:busiest"}
