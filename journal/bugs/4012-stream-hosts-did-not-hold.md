# 4012 and 4191. `--stream-hosts` did not hold

**Found by** a model that tested a cluster as one of its customers. Another found that a space after a comma shut the next host out (4191).

**Showed as** a stream that reached 127.0.0.1, though the recorder allowed only `*.youtube.com`. One URL was `rtmp://127.0.0.1:23950:a.youtube.com:1935/live/key`. Another had a host of 255 characters that spell that address, followed by `.youtube.com`.

**Cause.** The recorder judged the host as Go reads it, and gave ffmpeg the caller's text. Go takes the port from the last colon and ffmpeg from the first, and ffmpeg cuts a long name short.

**Fix.** `recording.ParseStreamURL` takes only a DNS name of at most 253 characters or an IP address, and a port from 1 to 65535. ffmpeg gets a URL that is built from those parts, and the text of its errors is cleaned by the same parts. The gateway refuses the rest with 400. The recorder parses again, since an older gateway may have sealed the URL.

The same mistake had four more forms, which were found by reading:

- `10.0.0.*` matched the name `10.0.0.example.com`, whose owner chooses its address. A pattern of digits now matches only addresses.
- A resolver takes `0x7f.1` for an address. A name that ends in a number is refused.
- `none` allowed the host of that name.
- librtmp knows no credentials, and takes what stands before the first colon for the host. An ffmpeg that was built with it is given no URL that has credentials. No such build was run.

Patterns are trimmed, and one that can match no host stops the recorder at its start.

**Tests.** `recorder.TestAStreamGoesOnlyWhereTheOperatorAllows` fails by the old check for both URLs and for the space. `recording.TestAStreamsURLIsRefusedIfParsersCouldDisagreeAboutIt` has the other spellings.

**Cost.** `?` and `[...]` in a pattern, which the manual never offered, are refused.

**A mistake of the fix** (4543). The check at the start put "0" for each star, and so refused `10.*` and `192.168.*`. A model that tested the fix found that before any release. A star may now stand for several numbers there too, and the first test has such a pattern.
