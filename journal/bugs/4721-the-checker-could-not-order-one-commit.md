# 4721. The checker could not order a removal and a join of one commit

**Found by** seed 212 of `TestRandomSchedulesOfOnlookers`, as "bob walks in past" a waiting room.

**Cause,** in the checker. He was removed, and then joined with a new token while the doors were open. Both waited out a store outage, and committed together. The checker compared their times of commit, took the removal for the later, and so held his next join to the waiting room.

**Fix.** A session remembers which removal came before it, by its position. A model that did not write the change checked it, and asked for the position.

**Cost.** None to the product.
