# 78. Video elements that moved got no picture

**Found by** models that tested video and calls in browsers.

| Showed as | Cause | Fix |
| --- | --- | --- |
| An element that left the page for 20 ms stayed paused | Browsers pause a removed element, and nothing played it again | It is played at such a pause. Its ancestors are watched, since it may be back before the event, and the application's own `pause` must hold |
| No frames in picture-in-picture from a shadow root | The document names the root's host as the floating element | The element's own root is asked |

**Tests.** "a tile that leaves the page and comes back", in both browsers, and "a tile in a shadow root" fail without it. The probes are `video/dom` and `calls/pip shadow`.

**Cost.** A `MutationObserver` for each tile.
