# 4085. No client was told how a recording had ended

**Found by** a model that compared the SDK's README with its events.

**Showed as** feeds that ended with `finishing`, whether the recording then finished or failed. So the page never said that a recording was saved, or why it was not.

**Cause.** The event of a recording that is over went to nobody, since the room's next meeting may have begun by then, and its people must not hear of it.

**Fix.** The owner marks that event `in_meeting` if the recording was stopped after the running meeting began, and it then goes to everybody. The mark is in the event because a feed's audience is worked out from that alone, also when history is read back. A worker of 614bbe3f would give the event to nobody, so it waits for version 7.

**Test.** `seeded.TestOnlyItsOwnMeetingIsToldHowARecordingEnds` got `finishing` before.

**Cost.** One more event for each person and recording.
