# 1111. A candidate for a second section was taken for an ICE restart

**Found by** a model that tested WHIP and WHEP.

**Showed as** 422 for a trickled candidate, from a client whose offer had an ICE username for each section.

**Cause.** The session's URL knew only the first section's.

**Fix.** The URL's query has a checksum of each further one. It needs no protection, since a `PATCH` changes nothing.

**Test.** `TestASessionsURLOutlastsEveryKeyAndKnowsEachSectionsUsername` fails without it.

**Cost.** None.
