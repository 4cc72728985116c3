# A gateway freezes with joins unread, and their senders get in through the other. While they are away the
# test ends their meetings, and the gateway wakes.
seed: 1
duration: 17s
cluster: {workers: 2, gateways: 2, store_nodes: 1}
rooms:
  - {name: sleepers, count: 60, size: 1, media: none, joins: {at: 1s, over: 600ms}, network: {delay: 200ms, close_delay: 12s}}
faults:
  - {at: 2200ms, do: pause, target: "gateway:any", for: 8s}
  - {at: 7s, do: away, target: "clients:sleepers", for: 6s}
