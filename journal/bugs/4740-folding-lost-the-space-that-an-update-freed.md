# 4740. Folding lost the space that an update had freed

**Found by** a model that tried to break the fix of [bug 4045](4045-a-change-of-gateway-swapped-or-lost-changes.md), before that was released.

**Showed as** an attribute that was refused for its size after a gateway's crash, and would have fitted without one. She had cleared a large draft, set a large answer, and begun a new draft.

**Cause.** Her token kept only the draft's last value, so the answer was asked for while the old draft was still there.

**Fix.** A successor first asks for all folded updates as one. The single ones follow, and change nothing unless the room has refused that, as for one forbidden key.

**Test.** `TestAFoldedUpdateIsNotRefusedForSpaceThatAnEarlierOneHadFreed` failed before.

**Cost.** One more request. An update can still be refused so if the room would refuse another of the list too.
