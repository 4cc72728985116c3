# 3180: the camera's preview moved Join from under a click

**Seen** once in CI, as a meeting page that never sent its join, in a test of VP9 with LiveKit's clients. Commit 6ae633cad made that test submit the form without a click, which hid the cause.

**Cause.** A browser that may use the camera opens a preview in the lobby. The video element appeared only when the camera answered, and grew again at the first picture. Together that moved Join down by 173 pixels, a few tenths of a second after the lobby was shown.
A test finds the button's place and then clicks there, as a person does. The test of the page in Firefox has that permission too, and still clicked.

**How we knew.** A rig loaded the lobby and clicked Join at once, and noted what was hit. In Chromium 2 of 40 clicks missed: one hit the form, and the other found the button gone from the window. In Firefox none of 30 did.

**Fix.** The page learns of the permission before it shows the lobby, and the preview has its place, at a fixed shape, from the moment that it asks for the camera. The Preview button keeps its place too. None of 40 clicks then missed.

**Test.** "Join stays where it is when the camera's preview comes" holds the camera's answer back, and compares the button's place before and after. It failed before.
