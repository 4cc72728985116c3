# 2220 and 2221. A recording trusted its bucket too much

**Found by** a model that tested recordings against a bucket with S3's documented faults.

**Showed as** an hour's recording that was never finished when 3 reads in 1,000 failed (2220), and a recorder that started on a bucket which refused or ignored `If-Match` (2221).

**Cause.** We had turned the library's retries off, because "the callers try again". They do, but from the first piece, so a try's chance fell with the recording's length. The check at the start never saw a condition hold or fail.

**Fix.** One HTTP transport repeats every request. Finishing, salvage and the spool insist for 5 minutes on each, and all else for 2 s, since a writer must soon say that it has a problem.

| Option | Verdict |
| --- | --- |
| The library's `MaxRetries` | It passed the probe. But it repeats no answer that breaks off, no upload from a pipe and no 409, and one request that hangs uses the time of all its tries |
| A loop around each of our calls | A list's pages and a removal's batches are inside the library |
| **A transport that holds both bodies** | Chosen. It sees every request, and no body is larger than a part |

Reading S3's manual beside the code gave these too.

| S3 says | We did | Now |
| --- | --- | --- |
| A multipart upload's condition is judged at its completion | The library sent it at the start | We make the three calls ourselves |
| Large uploads should go in parts | One request took up to 5 GiB | Parts of 16 MiB. Whoever completes a file aborts the uploads that dead recorders left of it |
| A completion, or a removal of many objects, can fail inside a 200 | That failed the whole step | It is repeated |
| Two conditional writes that meet get 409 | The same | A `PUT` is repeated |
| A repeated conditional write fails if its first try landed | Nothing was repeated | The object is read, and the same bytes count as success |

The check now sees a second create refused, an update taken, a stale update refused, and a second completion refused. A bucket that begins no multipart upload only logs an error, since short recordings work there and longer ones keep their parts.

**Tests.** `storage/bucket_test.go` runs the storage's whole contract on a small S3 server that fails every third request in six ways. No real AWS bucket was tried.
