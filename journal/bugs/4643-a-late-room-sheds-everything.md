# 4643: a room whose turns came late shed all its video at once

**Found by** a model that traced the paused tiles of one cell. A successor had told 1,859 people in 47 rooms that their tiles were paused, and most of those rooms had no media.

**Causes.**

1. A room in which no step would take anything away was given the last step as its next. One whose cameras had yet to reach its new owner looked the same, and lost them when they came.
2. A room with no media has a turn only a few times a second. If two in a row came 25 ms late, it counted as behind for all the time between them. That started shedding, and kept every other room from getting its video back.
3. When the loops were late but not full, each light room took its own next step. So a room with one tile on its lowest layer lost that at once, while others gave up only their top layer.

**Fix.** A room with no video has no step to take, and one with no media is never behind. Light rooms that are late shed in the same order as on full loops: the mildest step first, and main tiles an eighth of the rooms at a time.

**Tests.** `plane.TestARoomWithNoVideoShedsNothing` and `TestLateTurnsCostEverybodysSmallTilesBeforeAnybodysMainTile`.
