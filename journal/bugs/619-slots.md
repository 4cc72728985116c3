# 619. Muted cameras kept the slots

**Found by** a probe that replayed another server's bug report, and by a model that built a product on the SDK.

**Showed as** no frames in 12 s for the only live camera, or a shared screen, beside nine muted cameras, and no event. The recorder left out a screen beside 32 cameras.

**Cause.** Slots went to attached elements in order of arrival, and nobody was ever displaced.

**Fix.** Tracks are ranked: unmuted, then not hidden by a style, then screens, then those that have a slot. The ranking runs again at each mute and unmute.
Unmuted tracks that are left out are in `room.paused`, which apps already show, and `pauseReason` tells that from a thin link. The recorder ranks likewise, and logs whom it leaves out.
The Go client has no choice to make, since its application points each slot.

| Option | Why not |
| --- | --- |
| Take a muted track's slot at once | An unmute would cost a write, and bring no picture in a store outage. It keeps a slot that nobody else wants |
| Send nothing to an element that `opacity` or `visibility` hides | Pages hide a tile until its first frame, and would wait for ever |
| A new event for tracks that are left out | Existing apps would still show nothing |

**The layer** went by the element's box, as if every picture covered it. A picture that is contained in a box of 240 by 540 got 960 pixels, and now gets 240.
Transforms and a picture-in-picture window's size count too. No event tells of a style, so each element is looked at four times a second.

**Tests.** Both tests of `test/slots.test.ts`, and `TestAScreenTakesTheSlotOfTheLastCamera`, failed before.

**What the first fix missed.** A model that tested it found three faults, and each has a test in the same file that failed.

| Showed as | Cause and fix |
| --- | --- |
| A tile of 640 by 360 that was turned by 90 degrees got 480 pixels, where c2244db gave it 960 | Its rectangle on the screen has the sides swapped. Transforms now count by the ratio of areas, which errs upward at other angles |
| An element in a picture-in-picture window went by its box on the page once it was given another track | Only the event of entering names the window. That is now remembered for the element |
| A screen that a page hides until its first frame never came while cameras filled the slots | It ranked as hidden. A screen now does so only after a frame, so one that stays hidden interrupts a camera once |

It also found that a page which sets `display: none` on paused tracks flickers, with 157 `paused` events in 3 s: the hidden track is no longer wanted, so it is no longer paused.
A thin link has always had that loop. We kept the meaning of `paused`, and the manual says to cover the element instead.

**Cost.** A camera that was displaced needs a write and a keyframe to come back. The recording of one has a hole.
