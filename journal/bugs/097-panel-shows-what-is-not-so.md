# 97. The panel and the page showed what was not so

**Found by** a model that used the page as a newcomer.

| Showed as | Fix | Test |
| --- | --- | --- |
| Kill in two tabs froze the call for a minute, as its room was quarantined | `lantern dev` keeps pages' faults apart, and says so. Scripts are not held back | `TestPanel` |
| In such a wait the panel showed, and hit, an owner that was gone | It shows none, and refuses | `door.test.ts` |
| After a restart of `lantern dev` every fault was refused, and the restart was listed as a handoff | A rejoin reads the run anew, and is no handoff | `door.test.ts` |
| Kill did nothing for somebody alone in a locked room | It kills, and says why there is no gap to measure | `door.test.ts` |
| Volume and Always hear were shown reset after the other's reload; "At most" kept a refused value | They are kept by identity; it shows the room's | `door.test.ts` |
| `?room=Six` and a typed `Six` were two rooms | Both are lowered | `door.test.ts` |
| Only a tooltip told of a host's decision | A message does | `door.test.ts` |
| A copy of a tab in the lobby took the original's identity | Tokens are stored only between two pages | `door.test.ts` |
| The example's README gave a gateway that `--port` does not have | It takes the printed one | `make test-example` |

With no test: a screen capture that the system refuses is reported, a refusal for want of a grant goes when the grant returns, a hidden watcher of one person reads "1 person",
and on a phone the banners are at the top and a long name is cut short.
