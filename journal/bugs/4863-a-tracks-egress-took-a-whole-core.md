# 4863. A track's egress took a whole place of `--capacity`

**Found by** a model that ran an app of LiveKit's, which listed it under bug 4193.

**Showed as** the fifth track's egress on a recorder with four cores being accepted, never beginning, and failing at its end.

**Cause.** Every recording counted as one, though the capacity is sized for a programme, which needs a core. LiveKit's apps start an egress for each track of a meeting, and such a recording decodes nothing.

**Fix.** A recording of one track moves to one of eight further places for each of the capacity, once the recorder has learnt what it is. A recorder still needs a free whole place to ask, since it cannot choose what it is given.

**Test.** `recorder.TestRecordingsOfOneTrackDoNotUseUpTheCapacity`.

**Cost.** In a long outage of the storage, each of those may hold up to 256 MiB too, which is over 20 minutes of a camera at 720p.

**Left.** An egress that finds every recorder full is still accepted, and waits. After 5 s its `details` say why, and an alert fires.

A model that tested the fix replaced a recorder of one MP4 and six tracks by an equal one. That took the MP4 first, and then none of the tracks. `TestARecorderThatIsFullOfProgrammesTakesSingleTracks` is marked.
A full recorder could ask for tracks alone. But the store hands each mention of a room to one asker, so it would then use up the mentions of programmes. Mentions would have to name their kind, which we have not built.
