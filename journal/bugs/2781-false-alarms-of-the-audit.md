# 2781. False alarms of the audit

**Found by** the first full audits after it came to share the simulator's launcher. None is the launcher's doing.

| The audit said | Cause | Change |
| --- | --- | --- |
| The app never got `guest.denied`, after all gateways had lost the workers for 33 s | The guest had been dropped, with a `guest.left`, before the moderator's denial arrived. Such a denial only bars her, and has no webhook. The last release does the same | The script wants `guest.left` if the moderator's own feed shows that she only barred somebody, and `guest.denied` otherwise. The manual now says so |
| 40 corrupt frames, whenever every gateway was paused | Owners had just begun to send routes in the media, as Opus packets of track 0. The judge took them for sound | It requires that each is a route, of the packet's epoch, for a client that asked for them |
| 56 packets were handed over that never came, and five people had no video for 2 to 9 s | Workers had just begun to send parity. The judge rebuilt nothing from it, so a rebuilt packet's frame, and all that depended on it, were unusable | It has its own recovery, which takes only packets of one epoch. A kept record with 2 such packets and 139 findings then had 2 rebuilt packets and none |

The last two show a weakness: the short audit that `make test` runs meets neither case, so changes of the protocol broke the full one unnoticed.
