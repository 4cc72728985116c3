# The field's words

A review compared lantern with etcd's raft, Pion, Galene, str0m and LiveKit. They take their names from a paper, the RFCs or RTP, and lantern took many from itself.
Two earlier renames had also stopped halfway, so one thing had two names. Older entries of this journal use the words on the left.

| Was | Is | Means |
| --- | --- | --- |
| stay | session, or participant session where that is ambiguous | One participant's time in a meeting |
| `Former`, formers, sleepers | departed participant; recently and earlier departed | What a room keeps of somebody who has left |
| life | meeting id | The epoch in which a meeting began |
| a store's history | lineage | What its log holds between two comparisons. "History" now means only a room's older records |
| `lineage` in `store/member` | `storeEra` | A store's id and era |
| tethered; `standard()` | `GatewayDTLS`; `isThirdParty()` | A transport whose DTLS ends in a gateway; one of a WHIP, WHEP or LiveKit client |
| pass | transfer token | What takes a moved participant into her next room |
| ruling, in `room` | attribute override | The admin API's last word on an attribute |
| fetch, in `media` | retransmission | What a successor asks publishers for after a crash |
| roll, rotation | SSRC change | A slot's move to a fresh SSRC |
| patience | timeout | How long something is waited for |
| a duration's `Life` | `Lifetime` | |

## What kept its name

Users see `signalpb`, `adminpb`, JSON, flags, metrics, and the exported names of both clients, so those are unchanged: `life`, `pass`, `stays`, `unsignalled`, `slots_rolled` and `lantern_worker_patience_seconds` remain. The glossary says so.
The servers' own messages, `logpb` and `clusterpb`, travel by field number, and were renamed. The names of mutants' markers were left alone.

## How it was done

| Option | Why not, or why |
| --- | --- |
| Replace words in the text | "Pass", "stay", "fetch" and "history" each have several meanings here, and most uses of the first two are ordinary verbs |
| An editor's rename, one object at a time | There are over 300 names in over 500 files, and other work was changing those files until the last minutes |
| **A table, and a program that applies it by types** | Chosen. It can be run again on any later commit, in under a minute |

A row of the table matches an object's file, name and type. So a `history` that is a `uint64` became a lineage, and one that is a list of records did not.
The program then type-checks its result in memory, and requires that every identifier still names the same declaration. That catches a new name which shadows another, as the compiler would not. It found two clashes.
The digests of seeded runs, which cover the time of every event and the size of every message, were equal before and after.

**What failed.** We took the stored messages' field names for free to change. The fixtures of earlier releases hold them as JSON, so each renamed field of `logpb` now has its old name as `json_name`.
Comments were changed by phrases, such as "a stay" and "the pass". The first list turned "lets her stay" into "lets her session", and a rotation of keys into an SSRC change, so each changed comment had to be read.

## Long conditions

In `placement`, `health` and `media/forward`, about 45 conditions that mixed several ideas now name them. A plain conjunction inside a predicate that has a name of its own was left as it is.
Naming a part evaluates it early. So parts that guard a pointer, cost much, or write, as `slot.playing` does, remain behind their guards.
