# 4122. The shipped HAProxy file refused long tokens

**Found by** a model that followed the manual as a new operator. A LiveKit client with 3,900 bytes of markup in her metadata got 400 for every resume, and her call ended at her gateway's restart.

**Cause.** Those clients carry their token in the URL. HAProxy's buffer has 16 KiB by default, and only the file for nginx had been given 64.

**Fix.** The file sets `tune.bufsize`, and the manual states the size for other balancers.

**Test.** `e2e.TestALongURLPassesEachProxy` joins through both shipped files with a URL of 40 KB.

**Cost.** HAProxy's buffers are four times as large, for a connection that has data in hand. Operators must take the new line.

**Left.** A renewed token still writes `<`, `>` and `&` as six bytes each. The largest metadata fits in 64 KiB even so.
