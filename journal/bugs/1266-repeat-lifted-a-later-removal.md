# 1266. A repeated readmission lifted a later removal

**Found by** a model that tested our fix of 1020.

**Showed as.** A readmission got 504, the person was removed again, and the repeat let her back in.

**Cause.** The removal's time was looked at only if a meeting had begun or ended.

**Fix.** It is looked at for every repeat, which then gets 409.

**Test.** `TestARepeatLiftsNoRemovalThatCameAfterIt`.

**Cost.** None.
