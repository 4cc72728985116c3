# Seven pauses, seven isolations and seven kills under the media of real-storm.yaml. Three runs make 21 faults of each kind.
# It has a third of its rooms, all with media, so each fault hits 700 to 2,000 people. Needs about 32 cores.
name: recovery-real
seed: 22
duration: 108s
cluster: {workers: 3, gateways: 2, store_nodes: 3, loops: 10}
rooms:
  - &room {name: small, count: 110, size: {min: 2, max: 12, mean: 4}, cameras: 4, talkers: 1, tiles: 3, media: hd, paced: true, layer_switch_every: 3s, network: {delay: 40ms, jitter: 2ms, loss: 0.2%}}
  - {<<: *room, name: teams, count: 38, size: {min: 10, max: 150, mean: 28}, cameras: "35%", resubscribe_every: 20s, churn_every: 200s}
  - {<<: *room, name: webinars, count: 2, size: 250, cameras: 2, tiles: 2}
faults:
  - {at: 3s, do: pause, target: "worker:busiest", for: 1s, times: 7, every: 5s}
  - {at: 38s, do: isolate, target: "worker:busiest", for: 1s, times: 7, every: 5s}
  - {at: 73s, do: kill, target: "worker:busiest", restart_after: 500ms, times: 7, every: 5s}
