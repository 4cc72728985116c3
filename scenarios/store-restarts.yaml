# Store nodes lose their power together, and in the middle of each other's recovery. Fits on 2 cores.
name: store-restarts
seed: 11
duration: 60s
cluster: {workers: 2, gateways: 2, store_nodes: 3}
rooms:
  - {name: calls, count: 20, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, churn_every: 60s}
faults:
  - {at: 3s, do: kill, target: "store:all", restart_after: 1s, power_cut: true}
  - {at: 10s, do: kill, target: "store:majority", restart_after: 1s, power_cut: true}
  - {at: 17s, do: kill, target: "store:any", restart_after: 2s, disk: old, power_cut: true}
  - {at: 18s, do: kill, target: "store:leader", restart_after: 1s, power_cut: true}
  - {at: 25s, do: kill, target: "store:any", restart_after: 1s, disk: empty, power_cut: true}
  - {at: 26050ms, do: kill, target: "store:leader", restart_after: 1s, power_cut: true}
  - {at: 33s, do: kill, target: "store:any", restart_after: 1s, power_cut: true}
  - {at: 33500ms, do: pause, target: "store:leader", for: 3s}
  - {at: 42s, do: isolate, target: "store:leader", for: 4s}
  - {at: 43s, do: kill, target: "store:leader", restart_after: 1s, disk: old, power_cut: true}
  - {at: 54s, do: kill, target: "worker:busiest"}
