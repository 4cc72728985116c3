# 102. A paused tile counted in no gap

**Found by** a model that read the reports of the large runs.

**Showed as** runs that passed with tiles paused for 60,899 seconds in all, on clean links.

**Cause.** The checker took the worker's word that a tile was not due. That is right only behind a narrow downlink.

**Fix.** Elsewhere a pause is a gap like any other, and a tile that is still paused at the end is a dropped call. The violation says that the worker had paused it.

**Tests.** Three planted bugs in `recoveryPlots`: a pause on a wide link, one for good, and one after a crash. The first used to be among those that must pass.

**Cost.** A scenario that overloads a worker, which then sheds tiles as designed, now fails if a pause lasts over 2 s. The large runs were not repeated, so their figures for gaps still leave
pauses out, and the [viewers with no video for a minute](../bandwidth.md#video-that-never-came-back) are not explained for certain.
