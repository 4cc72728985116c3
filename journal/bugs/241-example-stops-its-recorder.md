# 241. The example stopped its recorder at one 404, and took another app's cookie

**Found by** models that read the example.

**Showed as** a recording that ended at the first 404 from the admin API, and a visitor who became somebody new at each token if another app on the host had a cookie whose name ends in `session`. Both were shown against a stand-in for the API.

**Cause.** Any answer without the notice was taken for a meeting that had not been told. The cookie's pattern had no anchor.

**Fix.** A 404 says that there is no meeting, so nobody is being recorded, and the next look decides. The pattern is anchored, and an identity is an HMAC of the cookie, so no table of them grows.

**Test.** Both tests of `examples/meeting/test/server.test.js` failed before.

**Cost.** None.

## A muted share

A screen that the API muted kept its sound, and no button brought it back. The page now ends the share, as the meeting page does. "a share that the app mutes ends" failed before.
