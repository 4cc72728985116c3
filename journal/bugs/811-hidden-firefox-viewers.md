# 811. Four of six Firefox viewers had no picture on a loaded worker

**Found by** `make bench-browsers`, before any fault had been played.

**Cause.** The measurement's, and not the load's. Its three Firefox viewers shared one browser. Chromium gives each new page a window, but Firefox gives it a tab, and the SDK rightly asks for no video in a hidden one.
Three calls on an idle worker showed the same, three times in three: `document.hidden` was set in all but the newest page, and those had no video packet.

**Fix.** Each call has browsers of its own, and the measurement fails if a viewer has no picture before a fault. All 40 Firefox viewers of the next run had 720p.

Most calls had also been placed on the worker that did not fail. They now begin while the last victim is still away, and all 40 were hit.
