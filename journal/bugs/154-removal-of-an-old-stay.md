# 154. The removal of somebody who had joined under the first version ended with the meeting

**Found by** a model that tested upgrades on real processes.

**Showed as** Eve in the next meeting with the token that had been barred.

**Cause.** A removal carries over until the token in use expires. The first version logged no token times, and that 0 was taken for the expiry.

**Fix.** An unknown expiry counts as the whole day. This also holds in logs of version 2, where an older worker that replays the removal bars her for less long, as before.

**Test.** `TestARemovalOutlastsItsMeetingThoughTheLogKnowsNothingOfTheToken` fails without it.

**Cost.** Such a room's log stays for a day.
