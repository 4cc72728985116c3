# The first drain puts 2,000 of LiveKit's clients on one gateway. Theirs is then killed, upgraded, and killed together with a worker and a relay.
name: livekit-gateway
seed: 1
duration: 50s
cluster: {workers: 4, gateways: 2, store_nodes: 3, relays: 4, balancer: true}
rooms:
  - {name: calls, count: 250, size: {min: 3, max: 30, mean: 9}, livekit: 100%, cameras: 1, talkers: 1, tiles: 1, messages: {senders: 2, per_s: 0.5, bytes: 200}, network: {delay: 40ms}}
faults:
  - {at: 1s, do: drain, target: "gateway:busiest", restart_after: 0s}
  - {at: 14s, do: kill, target: "gateway:busiest", restart_after: 4s}
  - {at: 26s, do: drain, target: "gateway:busiest", restart_after: 0s}
  - {at: 42s, do: kill, target: "gateway:busiest"}
  - {at: 42s, do: kill, target: "worker:busiest"}
  - {at: 42s, do: kill, target: "relay:any"}
