# 4342: the last release added a total to the count that it replaced

**Found by** a model that rolled a cluster back under calls, after a crash, and compared the summaries with its clients' sockets. It was never released.

**Showed as** bills of 150 to 191%.

**Cause.** A successor that had taken a reading logged the session's whole count, with a flag that said so, in rooms of version 6. The last release does not know the flag, and added that to what it had.

**Fix.** The flag is gone. A room of version 6 logs only increases, and takes no readings. From version 7 every tally has the total.

**Test.** `TestTheLastReleaseBillsALogOfItsVersionAlike` adds a log's tallies up as that release does. It failed without the fix.
