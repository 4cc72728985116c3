# 4123. A rotation stopped recorders, and a quick one ended LiveKit's calls

**Found by** a model that followed the runbook as a new operator.

**Showed as** recorders that took no work after `rotate retire`, and as a LiveKit call that ended when its gateway crashed 2 s after a quick rotation.

**Causes.** The runbook says to copy every role's folder, and recorders had none. A call's token for coming back was renewed only by age or by a change in the call, so it could still have the retired key.

**Fix.** `credentials init` and each step of a rotation write `recorder/token.keys`, and make that folder if it is missing. A call renews its token within a second of a change of the key that signs it, or of the key that seals the call in it.

**Tests.** `credentials.TestTheRecordersFolderFollowsARotation` and `rtc.TestAClientIsGivenATokenAsSoonAsAKeyIsRotated`. We also played the finder's two rotations again, with a real recorder and with LiveKit's clients.

**Cost.** Each call looks at the keys' names once a second, and all of a gateway's calls renew their tokens in the second after `use`.

**Left.** A client that has no signalling from before `use` until after `retire` keeps the old token, and is refused. That is what retiring a key means.
