# Four in five people speak LiveKit's protocol, while every kind of server fails and is upgraded.
name: livekit
seed: 1
duration: 60s
cluster: {workers: 3, gateways: 2, store_nodes: 3, relays: 2, balancer: true}
rooms:
  - name: calls
    count: 20
    size: {min: 2, max: 16, mean: 5}
    livekit: 80%
    cameras: 4
    talkers: 2
    tiles: 3
    layer_switch_every: 10s
    resubscribe_every: 20s
    churn_every: 120s
    messages: {senders: 5, per_s: 2, bytes: 2000}
    network: {delay: 20ms}
faults:
  - {at: 2s, do: kill, target: "gateway:busiest", restart_after: 1s}
  - {at: 8s, do: pause, target: "worker:busiest", for: 2s}
  - {at: 16s, do: drain, target: "worker:busiest", restart_after: 1s}
  - {at: 22s, do: upgrade, target: "gateway:all"}
  - {at: 33s, do: kill, target: "worker:busiest", restart_after: 2s}
  - {at: 33s, do: kill, target: "gateway:busiest", restart_after: 2s}
  - {at: 33s, do: kill, target: "relay:any", restart_after: 2s}
  - {at: 42s, do: kill, target: "store:majority", restart_after: 3s}
  - {at: 44s, do: kill, target: "gateway:busiest", restart_after: 1s}
  - {at: 52s, do: upgrade, target: "relay:all"}
