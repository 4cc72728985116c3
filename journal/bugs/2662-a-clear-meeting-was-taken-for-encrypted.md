# 2662: a clear meeting was taken for an encrypted one

**Found by** a tour of what LiveKit's apps do, which starts a recording as soon as two people have joined.

**Showed as** the refusal "the meeting is encrypted end to end", although nobody had a key.

**Cause.** A meeting with no track is not recorded if somebody in it has keys. A LiveKit client does not say whether it has, so its transport always allows encryption, and the rule took that for keys.

**Fix.** Only our own clients' word counts. The test is `TestAMeetingOfLiveKitsClientsIsRecordedBeforeItsFirstTrack`.
