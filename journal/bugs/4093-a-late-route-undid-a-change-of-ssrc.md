# 4093. A late route undid a change of SSRC

**Found by** the model that found [bug 4092](4092-a-successor-sent-on-a-left-ssrc.md).

**Showed as** a tile or a talker that stayed away for good. Her signalling had stalled in a store outage, her slots had changed SSRC by routes in the media, and the owner had crashed.

**Cause.** Routes come by two paths. An old one that had waited in the stalled connection replaced the newer one, and her resume named its SSRCs. The successor went on with those, which the Go client had left and so dropped. By reading, a page stepped back to them.

**Fix.** Both clients keep the highest SSRC of each slot, in whatever order routes come, and name those in a resume.

A resume can still be out of date. A gateway that has lost its link to the owner resumes with the last route that it saw, and a client's own may have been held up on its way. So a client that is given a lower SSRC names hers in a `Confirm`, and the owner treats that list as it does a resume's. Until then, for one round trip of signalling, that slot's packets go to the SSRC that she has left, and she drops them.

| Option for a resume that is out of date | Verdict |
| --- | --- |
| The client connects again | No. A harmless late route would cost a connection, and an owner with no SSRC left would cause a loop |
| Every slot gets a fresh SSRC at each crash after an outage | Not built. It would spare that round trip, but every browser would wait for a negotiation before any sound, and the missed sound could not be fetched |
| **The client answers with a `Confirm`** | Chosen. It needs no new message, and a worker of 614bbe3f ignores it |

**The checker** saw only dead streams, since an SSRC that no signalled route had named belonged to no slot. The tap now reads the routes in the media by itself, and with that alone the scenario counted a break of P5.

**Tests.** Each of these failed before its fix: `client.TestALateRouteTakesNoSSRCOutOfTheNextResume`, `client.TestASuccessorThatNamesALeftSSRCIsToldOfTheNewest`, `plane.TestAConfirmationOfAnEarlierOwnersSSRCRenewsItsSlot`, and "a late route takes no SSRC back" in the SDK's `session.test.ts`. `tap.TestOnlyAnOfferOfAHigherSSRCIsSetApartOnALeftOne` has the checker's rule.

**Left.** A route can still go on a left SSRC, which is [bug 4481](4481-a-route-goes-on-a-left-ssrc.md).
