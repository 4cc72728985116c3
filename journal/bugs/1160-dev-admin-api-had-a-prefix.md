# 1160. `lantern dev` served the admin API only under `/g1`

**Found by** a model that tested the development server.

**Showed as.** `/v1/rooms` got 404 at the address that serves WHIP and LiveKit's API.

**Cause.** The page's server passed on a list of paths, which lacked the admin API's.

**Fix.** It passes all of `/v1/` to the first gateway. The prefixes still work.

**Test.** A step of `TestPanel`.

**Cost.** None.
