# 2211. Redundancy silenced LiveKit's encrypted calls

**Found by** a model that ran `livekit-client` with its end-to-end encryption, and 2% loss.

**Showed as** no sound at all in Chromium, until 20 s after the last loss.

**Cause.** After a loss the worker wraps audio in RED. Chromium hands the whole payload to LiveKit's decryptor, which does not take it apart as our SDK's does.

**Fix.** What a LiveKit client has encrypted is never wrapped. A lossy listener gets each frame twice instead, as Firefox does, if she has negotiated RED and so must drop frames that she has had.
To send no copy would have been less code, but leaves every loss audible. With the copies, Chromium concealed under 0.5% of its samples at 2% loss.

**Cost.** Twice the packets for such a listener. A frame that is late across a drain is lost to her.

**Tests.** `TestWhatLiveKitHasEncryptedIsRepeatedAsItWasSent` failed before. `TestALateFrameThatLiveKitHasEncryptedIsNotWrapped` was written with the fix.

## The slower of two layers of one size (part of 2216)

A LiveKit screen can have two layers of one size, at 5 and 15 frames a second. An adaptive viewer got the first that filled her tile. She now gets the last of that size, and Chromium played 15 frames a second.
