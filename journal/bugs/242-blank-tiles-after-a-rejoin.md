# 242. After a rejoin the meeting page's tiles stayed blank

**Found by** a model that tested the clients, with a browser that slept for over 30 s.

**Cause.** A rejoin detaches every element. In the same meeting the others keep their ids, so the page kept their tiles, and never attached them again.

**Fix.** The page drops its tiles at a `left` with the reason `rejoined`. The SDK's README had said that ids are always new.

**Test.** "the others are seen again after a rejoin, though their ids are the same", in `page.test.ts`, failed before.

**Cost.** None.
