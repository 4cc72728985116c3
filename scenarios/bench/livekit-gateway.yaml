# Two gateways have 2,000 of LiveKit's clients each. One is killed, then upgraded, and then killed together with a worker and a relay.
name: livekit-gateway
seed: 1
duration: 50s
cluster: {workers: 6, gateways: 2, store_nodes: 3, relays: 4, balancer: true}
rooms:
  - {name: calls, count: 500, size: {min: 3, max: 30, mean: 9}, livekit: 100%, cameras: 1, talkers: 1, tiles: 1, messages: {senders: 2, per_s: 0.5, bytes: 200}, network: {delay: 40ms}}
faults:
  - {at: 10s, do: kill, target: "gateway:busiest", restart_after: 2s}
  - {at: 22s, do: drain, target: "gateway:busiest", restart_after: 0s}
  - {at: 40s, do: kill, target: "gateway:busiest"}
  - {at: 40s, do: kill, target: "worker:busiest"}
  - {at: 40s, do: kill, target: "relay:any"}
