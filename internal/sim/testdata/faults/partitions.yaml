# Behind one URL, a worker and a gateway lose the other servers together. Then some clients lose their signalling.
seed: 8
duration: 12s
cluster: {workers: 3, gateways: 2, store_nodes: 1, balancer: true, tls: true}
rooms:
  - {name: calls, count: 7, size: {min: 2, max: 10, mean: 4}, cameras: 2, talkers: 1, tiles: 2, media: light, layer_switch_every: 1s, attributes: 256, paced: true}
  - {name: chat, count: 1, size: 5, talkers: 1, media: audio, messages: {senders: 2, per_s: 5, bytes: 2000}, stalled_readers: 20%}
faults:
  - {at: 1s, do: isolate, target: "worker:busiest", with: ["gateway:busiest"], for: 4s}
  - {at: 7s, do: away, target: "clients:chat", for: 2s}
