# 3070: every worker's certificate had the serial number 1

**Found by** `sdk/js/test/gallery.test.ts` in CI. It then failed in 12 of 16 runs.

**Showed as** a Firefox with no media for 10 s, when it made a new connection soon after its room had moved. ICE was connected, and DTLS had failed on the worker's first flight. The worker logged nothing.

**Cause.** With [our own handshake](../join-cost.md), each worker's certificate came from the code that makes the shared one, whose issuer and serial number are constants. Firefox's NSS refuses a certificate that has the issuer and serial number of another which it still holds, and it held the last worker's.
We inferred that from the cure, and did not read NSS's error. The checks against OpenSSL, GnuTLS and single Firefox calls could not show it, since it takes two workers and one process. No release had it.

**Fix.** The serial number is a hash of the key's seed. Workers that share a key still make the same bytes.

**Test.** `handshake.TestNoTwoCertificatesShareASerialNumber`. The gallery's test then passed 16 of 16 runs.
