# 4391. A sleeper was still in the room, but the log had moved on

**Found by** seeds 130 and 212 of `TestRandomSchedulesOfPolicies`, once an unrelated change had shifted their draws. Somebody woke from a sleep of over a minute, was still in the roster, and was told to join again since the log no longer reached her position.

**Cause,** in the model. An owner keeps 20 s of history more than the 30 s of a resume, for a client whose gateway has yet to notice that she has gone. In seed 130 the end of a connection that she had given up was held up for 37 s, and in seed 212 her gateway's link to the worker for a minute.
A real gateway closes a connection after 15 s of silence, and a real worker a gateway's link after 10 s. She would then have been timed out. The seeded ones had neither timeout.

**Fix.** Both now have them. A connection's first message has none, and what a worker's link has held up still arrives, as if on a new link. So copies of joins and commands are as late as before.

**What we tried first.** The checker excused such a rejoin, because we thought that a timeout would take the latest copies out of every schedule. That covered one of the two seeds, and has gone.
Our first timeout counted from the start of a hold-up, and so missed a connection whose first message arrived in the middle of one.

**Checked** by a model that did not write it. The only schedules that are lost have a request that is over 15 s late on an open connection.

**Cost.** None to the product.
