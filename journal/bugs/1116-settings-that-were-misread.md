# 1116. Settings were misread in silence

**Found by** a model that followed the guide to deploying, and earlier by one that tested the store.

| Setting | Was taken as | Cause |
| --- | --- | --- |
| `data: ~/data` | A folder named `~` | Only a shell expands that, and not even in `--data=~/data` |
| `capacity: 0500` | 320 | The parser of flags reads Go's literals |
| A URL that ends in a space | Another path | It is escaped, and so is valid |
| `LANTERN_NAME=w1 # first` | A name with its comment | Files of variables have no comments at the end of a line |
| A key file that lacks its last bytes | Another key | Any 32 characters are a secret |

**Fix.** Each is now refused, with what to write in its place. The first three are checked where a flag is decoded, which covers the command line, the environment and the file.
A key file counts as cut if it ends, with no newline, in what looks like the start of a generated key. Keys that people write themselves keep working.

**Why we refuse, and do not correct.** Somebody may have run with such a setting for a year. If `~` were expanded now, her store would start on an empty folder.

**Cost.** Such a server does not start after the upgrade until its setting is mended. A key file that is cut exactly between two lines still cannot be told from a shorter ring.

**Tests.** `TestAValueThatWouldBeMisreadIsRefusedFromEverySource`, `TestAServerRefusesACommentInAVariable` and `TestAKeyThatWasCutShortIsRefused`.
