# Detours for browsers

The problem: a browser that lost its route to its worker stayed dark unless a relay was deployed ([bug 2243](bugs/2243-a-minority-without-a-route.md)).
The Go client asks its standby for a detour with an attribute in a check. A page cannot add an attribute, or send a check at all. It can only restart ICE, and choose the worker's ufrag and addresses.

| Option | Verdict |
| --- | --- |
| The owner asks its standby to nominate the pair that it keeps | Not built. It needs a link between most pairs of workers, and a standby that nominates before its claim |
| A flag in the generation's top bit | Not built. A worker of the last release would take that generation for the newest for ever |
| **A flag in the masked ending of the ufrag** | Chosen. A worker of the last release ignores the check, and the browser is as dark as it was |

The page restarts ICE with new sockets, and lists the owner and, below it, the standby. New sockets also cure a flow that has met a bad link in a bundle.

- **The standby does not answer.** It opens a detour only for a path that has answered its own check, or replayed checks could fill its table. Had it answered, Firefox would never check again, and the owner would not hear of the pair.
  With no answer, the standby's check triggers another from the browser, and that one is passed on.
- **The owner must prefer the direct pair.** Both pairs have the same generation and priority, so the later answer would win, which is the detour's. The standby appends an attribute behind the integrity, which can only lower a pair's rank.
- **To return, the page does the same again,** after 4 s and then at doubling intervals up to a minute. A restart that lists only the owner would leave Firefox with no working pair.
- **If signalling broke at the same moment,** the restart that looks for a new network lists the standby too. That is the case of a lost zone.
- **With relays, both are tried at once.** A relay needs the store, and a detour needs UDP.

## Measured

`sdk/js/test/detour.test.ts`, on loopback and four cores. Cells are the longest gap in sound in ms, either way, in one run. Before, all six tests stayed dark for the 20 s that they wait.

| | Chromium | Firefox |
| --- | --- | --- |
| The route is lost | 1,270 | 1,040 |
| The gateway is lost with it | 800 | 700 |
| A vain try to return, and then the return | 28 | 42 |
| The owner is killed during the detour | 29 | 79 |

A joiner tries a detour after 1.2 s without an answer. The Go client now does that too.

**Left.** Somebody who can reach neither standby needs a relay. Later work added [the second standby, and detours with no gateway](bugs/4130-a-browser-with-no-gateway-stayed-dark.md).
