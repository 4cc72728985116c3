# Twenty HD rooms are drained three times, between workers that are 35 ms apart.
name: regions-drain
seed: 59
duration: 32s
cluster: {workers: 2, gateways: 2, store_nodes: 3, round_trip: 70ms}
rooms:
  - {name: meetings, count: 20, size: 4, cameras: 2, talkers: 1, tiles: 2, media: hd}
faults:
  - {at: 4s, do: drain, target: "worker:busiest", restart_after: 1s, times: 3, every: 9s}
