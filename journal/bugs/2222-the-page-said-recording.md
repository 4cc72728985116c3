# 2222. The page said "Recording" while nothing was recorded

**Found by** a model that used the meeting page.

**Showed as** a black and silent file from an encrypted meeting, a badge that vanished with no reason where ffmpeg was missing, and only parts after a Ctrl-C of `lantern dev`.

**Cause.** A recording's `problem` went only to the app, since it can name folders and servers. The start looked for encrypted tracks, and there were none yet. `lantern dev` killed its recorder with the rest.

**Fix.** Participants get the gist of each problem, from a fixed list of sentences, and the SDK tells how each recording ends. The gist is derived from the logged problem, so it needs no new version.
A start is refused in a meeting that has no track and somebody with a key. `lantern dev --recordings` stops its recordings, waits for their files, and prints them.

**Tests.** `TestAnEncryptedMeetingIsNotRecordedBeforeItsFirstTrack`, `TestEncryptedTracksAreLeftOutOfARecordingAndBarANewOne` and `TestAStopFinishesTheRecordingsThatAreToBeKept`.
