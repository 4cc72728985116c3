# 1037. A refused call reserved seats

**Found by** a model that tested the doors of rooms.

**Showed as.** Three calls that each announced 3,000 people got 400, and an idle fleet then refused new rooms. Nor could a size be lowered.

**Cause.** The store took the size from the gateway's question, before the owner had decided, and only ever raised it.

**Fix.** From version 5 a meeting's size comes from its accepted entries: its start has the saved size, `POST /rooms` replaces it, and a join's token can raise it. The question's size only steers placement between meetings.

**Test.** `TestOnlyWhatIsAcceptedAnnouncesPeople`.

**Cost.** The old rule holds until the upgrade is finished, since an older owner sends no size.
