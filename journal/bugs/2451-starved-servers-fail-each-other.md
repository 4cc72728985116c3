# 2451. Starved servers fail their workers, and can drop calls

**Open.** It is the first time that the dropped calls of [bug 1090](1090-calls-dropped-on-a-starved-host.md) have been had by starving only the servers.

**Found by** a model that played this on 32 cores with `lantern sim`, three times each on commits 8331d343 and fc2fb648, which differ in nothing that we think bears on it.

```yaml
name: starved
seed: 57
duration: 24s
cluster: {workers: 4, gateways: 3, store_nodes: 3, loops: 2, tls: true}
rooms:
  - {name: small, count: 600, size: {min: 2, max: 12, mean: 5}, cameras: 4, talkers: 1, tiles: 3, media: light, without_media: 60%, layer_switch_every: 3s, churn_every: 60s}
  - {name: teams, count: 150, size: {min: 10, max: 150, mean: 30}, cameras: "30%", talkers: 1, tiles: 3, media: light, without_media: 80%, layer_switch_every: 3s, churn_every: 60s}
faults:
  - {at: 4s, do: throttle, target: "worker:all", to: 40%, for: 14s}
  - {at: 4s, do: throttle, target: "gateway:all", to: 50%, for: 14s}
  - {at: 4s, do: throttle, target: "store:all", to: 50%, for: 14s}
```

| | 8331d343 | fc2fb648 |
| --- | --- | --- |
| Calls dropped | **48, 0, 1,931** | 0, 0, 0 |
| Verdicts on workers | 3, 4, 12 | 6, 6, 4 |
| `wrong_media` | 0, 3, 12 | 683, 35, 51 |

**The verdicts.** Most were for 320 to 630 ms of silence on the store's links, and many were logged with "several hosts are silent" or "the other workers are short of room". Those objections hold back only a quick verdict.
The slow one still gives a starved worker's rooms to workers that are as starved, and the next falls silent within a second. The next thing to try is a longer wait, within the 2 s that are promised, while the other workers could not carry the rooms.

**`wrong_media`.** Every example that we read came in the first epoch: a frame that was 1.1 to 1.6 s old, of a track that had not been due to that viewer for a second. So we take it for frames that waited in a starved worker past an unsubscription or a mute.

**The dropped calls** have not been traced. Six more runs, which would have printed the reason, dropped none. They had one to five verdicts each, and five had `wrong_media`.
In the sixth a worker exited with status 2 and a dump of its goroutines, with no line of a panic. That fits the watchdog in `actor`, which may take a starved process for a stuck one, but we did not see its reason.

**No marked test.** With 600 people on four cores, and a share of 25%, none of the three showed.
