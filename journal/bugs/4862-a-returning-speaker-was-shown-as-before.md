# 4862. A speaker who came back was first shown as she had been

**Found by** a model that tested recordings on a busy machine.

**Showed as** a picture of up to 10 s before, at a change of speaker in the layout `single`.

**Cause.** A programme kept one feed for each track, for as long as any waiting scene showed that track. An encoder that lags has several scenes waiting, so her feed outlived her turn. At her next turn it seemed ready, and its last picture was drawn until new frames were due.

**Fix.** A feed belongs to the scenes in a row that show its track, and frames go to the feeds of the newest scene. That also removed the search for feeds that no scene needs.

**Test.** `programme.TestASpeakerWhoComesBackIsNotShownAsSheWasBefore` failed before.

**Cost.** None.
