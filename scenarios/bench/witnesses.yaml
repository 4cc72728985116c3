# Faults whose verdicts need the gateways' word, in a fleet so large that each gateway has links to only some workers.
name: witnesses
seed: 38
duration: 50s
cluster: {workers: 30, gateways: 12, store_nodes: 3, loops: 1}
rooms:
  - {name: few, count: 40, size: 3, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 3s}
faults:
  - {at: 3s, do: kill, target: "worker:busiest"}
  - {at: 7s, do: drain, target: "worker:busiest"}
  - {at: 12s, do: isolate, target: "worker:busiest", from: gateways, for: 5s}
  - {at: 22s, do: pause, target: "worker:9", for: 5s}
  - {at: 22s, do: pause, target: "gateway:4", for: 5s}
  - {at: 34s, do: kill, target: "store:leader", restart_after: 2s}
  - {at: 41s, do: pause, target: "store:majority", for: 4s}
