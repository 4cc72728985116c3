# LiveKit's clients lose their gateways, alone and together with a worker and a relay.
seed: 1
duration: 12s
cluster: {workers: 2, gateways: 2, store_nodes: 1, relays: 2, balancer: true}
rooms:
  - {name: calls, count: 5, size: 5, livekit: 80%, cameras: 2, talkers: 1, tiles: 2, layer_switch_every: 2s, messages: {senders: 5, per_s: 5, bytes: 2000}}
faults:
  - {at: 1s, do: kill, target: "gateway:busiest", restart_after: 1s}
  - {at: 4s, do: drain, target: "gateway:busiest", restart_after: 0s}
  - {at: 9s, do: kill, target: "gateway:busiest"}
  - {at: 9s, do: kill, target: "worker:busiest"}
  - {at: 9s, do: kill, target: "relay:any"}
