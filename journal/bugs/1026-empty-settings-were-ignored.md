# 1026. Empty settings were ignored

**Found by** a model that tested an app's use of the admin API.

**Showed as.** `POST /rooms` answered 200 to empty metadata, and the next booking read the last one's. A size of 0, a null in the policy and a body on `POST /end` were passed over too.

**Cause.** The fields had no presence, only patches were checked for nulls, and a call without a body never read one.

**Fix.** Both fields are optional from the request to the room. Nulls in settings, and bodies that say anything where none is taken, get 400. `lantern rooms create` sends only the flags that it was given.

**Test.** `TestACreationCanClearWhatWasSaved` and `TestNothingInABodyIsIgnored`.

**Cost.** A program that sent empty values to mean "leave it" now clears them. [1261](1261-old-command-clears-settings.md) exempts the last release's command line.
