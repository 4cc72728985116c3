# 4345. A proxy's 404 made a stored recording fail

**Found by** a model that put a proxy before the bucket, which answered one request in four with a plain "404 page not found".

**Showed as** 5 of 12 recordings that were `failed` with "nothing was recorded", though all their parts were stored.

**Cause.** The S3 library takes any 404 about an object for a missing object. The finisher then took a part for one whose recorder had died before its first manifest. By reading, the same could have left one part out of a finished file, or dropped a spool.

**Fix.** A 404 that has no S3 error code in its body is a failure of the request, and is repeated like any other. The answer to a HEAD has no body, so nothing that could lose media now relies on one: whether a recording is closed is asked by GET.

**Test.** `storage.TestAProxysNotFoundIsNoMissingFile` failed before.

**Cost.** An endpoint that is no S3 server is reported 2 s later.
