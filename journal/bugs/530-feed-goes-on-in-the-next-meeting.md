# 530. After an upgrade, a resume was sent the next meeting's events

**Found by** a model that checked a record of clients' requests in an upgrade from 024a566.

**Showed as** a message of the next meeting in the feed of somebody who had been offline when hers ended. An old worker had let a late copy of her join into the next, from which she was removed.

**Cause.** An owner finishes a feed up to the first record that ends a stay with her secret. Older builds list no stays at a meeting's end and name no meeting at a departure, so the search went on to the copy's.

**Fix.** Past a meeting's end it takes no stay that names no meeting.

**What failed.** Stopping at the end altogether lost the feed of somebody who resumes from before his join, which `TestTheNextMeetingInheritsNothingOfTheLast` caught.

**Test.** `TestAStayThatNamesNoMeetingIsNotTakenFromTheNext` failed before.

**Cost.** None. After an end that an older build logged she gets `GONE` without the rest of her feed, as she did with no such copy.

**A lead from the same records,** not followed: a room that is still of version 2 drops messages for somebody who loses and regains the right to read while away.
