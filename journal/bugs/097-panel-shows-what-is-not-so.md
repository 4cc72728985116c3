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
| A screen capture that the system refused said nothing, and a refusal for want of a grant outlasted it | It is reported; it goes when the grant returns | `door.test.ts` |
| A hidden watcher of one person read "only you". On a phone, banners covered the panel and long names the face | "1 person"; banners are at the top, and names are cut short | `page.test.ts` |
| A quick mute and unmute said that a host had turned the microphone off | That is said only if it is off | `door.test.ts` |
| Locked and Waiting room were ticked before the room had agreed, which in an outage can be long | The boxes follow the room | `door.test.ts` |

The last two were found by a model that read the page's code.

Each fix to the page and to `lantern dev` was later taken out, and its test then failed. The refusal of a fault during a wait, and the README, were not tried that way.
