# 47. Remembered refusals filled a room's state

**Found by** a model that tested the admin API.

**Showed as** a room of one person, and its name's next meeting, that refused every join as over 20 MiB.

**Cause.** A refusal quoted 256 characters of the caller's identity, which escape to 2.6 KB, and the state remembers 16,384 answers.

**Fix.** A refusal quotes at most 80 bytes, after escaping. That is done when it is decided, so it holds in every room version.

**Test.** `TestARememberedRefusalIsSmall`. `api/remembered-refusals` was wrong, and is right.

**Cost.** A long identity is cut short in the message. 16,384 refusals take under 3 MB.
