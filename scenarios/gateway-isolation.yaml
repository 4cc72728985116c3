# A gateway loses every server, and then only the store while a worker dies. Fits on 2 cores.
name: gateway-isolation
seed: 12
duration: 18s
rooms:
  - {name: calls, count: 20, size: {min: 2, max: 20, mean: 5}, cameras: 3, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, churn_every: 10s}
faults:
  - {at: 1s, do: isolate, target: "gateway:busiest", for: 4s}
  - {at: 9s, do: isolate, target: "gateway:busiest", from: store, for: 7s}
  - {at: 12s, do: kill, target: "worker:busiest"}
