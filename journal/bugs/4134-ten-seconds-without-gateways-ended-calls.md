# 4134. Ten seconds without gateways ended LiveKit's calls

**Found by** a model that followed up other testers' leads.

**Showed as** sound that stopped after 11 to 12 s with every gateway down, and a `participant_left` for each client.

**Cause.** An owner puts such a client out after 10 s without a gateway, since unanswered checks are all that some SDKs notice. It counted the time in which there was no gateway to resume at.

**Fix.** That time no longer counts. The fix came with 49c30fb1, and the known issues went on listing the bug by mistake.
We played the finder's case again: with every gateway killed for 15.8 s, two people in Chromium heard each other throughout, and nobody left. That was one run. An SDK still gives up by itself once its attempts to resume have run out.

**Test.** `seeded.TestAGatewayDTLSSessionWaitsWhileThereIsNoGateway`, with the mutant `await-gateways`.

**Cost.** None.
