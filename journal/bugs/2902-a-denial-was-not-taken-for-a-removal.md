# 2902: the seeded checker did not take a denial for a removal

**Found by** seed 153 of `TestRandomSchedulesOfOnlookers` at e1503d84†, as a breach of P2.

Somebody timed out while she slept, and her identity then waited as a guest. The app removed that identity, which for a guest is logged as a denial. When the sleeper woke she was told that she had been removed, where the log says that she timed out.
That is the intended answer, since a client that has only timed out joins again by itself. The checker allowed it after a `barred` event, and not after a denial, though it counted both as removals everywhere else.

It now treats the two alike. At that commit the seed fails without this change, and passes with it. The product did not change.
