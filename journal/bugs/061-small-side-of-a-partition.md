# 61. Gateways that were cut off kept newcomers out

**Found by** a model that played scenarios with two zones.

**Showed as** joins that were refused, for the whole of a cut of 38 s, by gateways that were cut off with two workers of six.

**Cause.** After 3 s such a gateway stops sending people away, and answers as in an outage. A first join is refused, and its client tries the next gateway a second later.
A repeated join can never be refused, so it was kept until the cut healed. A client that one such gateway had sent away in the first 3 s brought just that to the next.

**Fix.** A join that is still there after 2 s is sent away with no answer, at the pace of `TryElsewhere`. `TestARepeatedJoinIsNotKeptOnTheSmallSideOfAPartition` fails without it.

**Cost.** In a real outage in which half of the workers are silent too, repeated joins and guests dial again every 2 s, at most 200 a second from a gateway.

**First joins** were still refused there. The gateway sees exactly what it would if the store and those workers had died, and then a refusal is promised. Only the client can find out, by asking others.
So a join says with `probe` that its client would, and a gateway in doubt passes it on with `TryElsewhere`. It stays a first attempt. After four such answers it comes without `probe`, and is refused.

`TestAFirstJoinIsNotRefusedOnTheSmallSideOfAPartition` failed before, and each client has a test of its half. The scenario, with fewer people and no media, had 226 refusals before and none after, in one run each. At full size, on an idle machine, it failed three runs of three before, with 205 to 208 refusals, and passed three of three after.
In a real outage in which half of the workers are silent too, the refusal first came up to 1.5 s and four dials later, which broke the promised second. A client that is passed on now dials at once, and stops probing after half a second (`TestAJoinOnASlowLinkAsksForAnAnswerWithinASecond`, and its like in the SDK, failed before). Released clients set no `probe`, so they are refused, and try the next gateway a second later.
`TestAReleasedClientsFirstJoinIsNotRefusedOnTheSmallSideOfAPartition` is expected to fail.

**The scenario had stopped showing it.** Since [bug 8](008-moved-node.md) a process whose dial fails tries the address that other nodes give, and that led around the test cluster's relay. So every cut from the store healed after 3 s.
The relay now listens on that address, and the node on 127.0.0.2 (`TestAnIsolatedProcessLearnsNoWayAroundTheCut`). On several hosts, and off Linux, the way around remains.
