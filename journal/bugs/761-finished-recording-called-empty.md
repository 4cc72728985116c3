# A finished recording could be reported as failed

Found by reading, by the author and by an outside check.

**Cause.** A finisher looks for `recording.json`, and then lists the parts. A recorder that had been replaced could wake between the two, finish, and remove the parts.
The rightful one then found nothing, and reported that nothing was recorded.

**Fix.** After any failure to make a file that is written once, the finisher looks for that file again.

**Test.** `TestPartsThatAnotherHasJustJoinedAreNotTakenForAnEmptyRecording` failed before the fix.
