# Kills, pauses and drains under 500 kbit/s video. Needs about 16 cores.
name: recovery-500kbit
seed: 1
duration: 182s
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {name: small, count: 110, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: {kbit: 500}, layer_switch_every: 3s}
  - {name: teams, count: 38, size: {min: 10, max: 150, mean: 28}, cameras: "35%", talkers: 1, tiles: 3, media: {kbit: 500}, layer_switch_every: 3s, resubscribe_every: 20s, churn_every: 200s}
  - {name: webinars, count: 2, size: 250, cameras: 2, talkers: 1, tiles: 2, media: {kbit: 500}, layer_switch_every: 3s}
faults:
  - {at: 2s, do: kill, target: "worker:busiest", restart_after: 500ms, times: 10, every: 6s}
  - {at: 62s, do: pause, target: "worker:busiest", for: 1s, times: 10, every: 6s}
  - {at: 122s, do: drain, target: "worker:busiest", restart_after: 100ms, times: 10, every: 6s}
