# Damaged disks

This was written while the store embedded etcd. [store-engine.md](store-engine.md) says what has changed since.

## The problem

One flipped bit in the leader's database changed an acknowledged value on all three nodes, with no error. Every restart copied the
leader's file, and the copy's checksum was computed as it was sent, over the damage. Index ceilings lie in the same batches, so this
could repeat a nonce. And a database of zeroed pages under a whole write-ahead log won the comparison of logs, and then crashed at every start.

Both were written as tests of real processes first. On the earlier build:

| Test | It printed |
| --- | --- |
| `TestFlippedBitDoesNotReplaceTheGoodCopies` | `room-0 has "room-0 ... 3" at 2` |
| `TestDamagedDiskWithTheLongestLogCountsAsLost` | `s1 exited`: `panic: assertion failed: Page expected to be: 7, but self identifies as 0` |

## Where the checksum goes

Old and new nodes run side by side during an upgrade, and a rollback has to work.

| Option | Why not |
| --- | --- |
| In the batch, as a new format | Old followers exit on it |
| In the batch, as a piece that old readers ignore | A zeroed last page removes the checksum together with the data, and the batch passes for an old one |
| In the head key's value | etcd searches one key's revisions one by one, so a reload would be quadratic |
| etcd's own hash of its keys, compared among nodes | It needs running peers, and the worst case is when all are down |
| **A seal under a key beside the batch's, in the same transaction** | Chosen. Old nodes store it without reading it |

Only the last was built. Batches that an old leader wrote have no seal. They are gone two minutes after it last led.

## A checksum of batches is not enough

Asking what each other byte of the file could do gave this list. None of these touches a batch.

| Damage | Effect | Found by |
| --- | --- | --- |
| The head key, on a running follower | It refuses a batch that the others take, and then all later ones. Elected, it leads without them | A refused batch still writes its seal, and the reader sees that it should have been taken |
| The compaction revision | etcd drops batches that rooms need | Each seal says how far the log may be trimmed, and a trim waits for one that allows it |
| The Raft index | Entries of the log are skipped, or applied twice | The last seal in the log up to that index must be in the database, and the next must not |
| A page's count of records | Records vanish | Keys must lie directly after the elements, and revisions have no gaps |
| A member's address or role | A joiner dials a stranger, or miscounts the quorum | A checksum in the URL's fragment, and strict JSON |
| The kind of a log record, which etcd's checksum leaves out | A vote reads as an entry whose term is a member's ID, and wins every comparison | Terms must be plausible |
| A digit of the era in `current.json` | The disk outranks the others | A checksum |

There are three ways for a database to reach another node: the copy at a restart, Raft's snapshot for a follower that is far behind,
and a full disk that deletes its old copy to make room. The first two are verified by the receiver. For the third the source verifies itself first.

**bbolt cannot be asked to check a damaged file.** It maps the file and trusts offsets, its checks run in goroutines where a fault cannot
be caught, and a page that points at its ancestor makes a cursor grow without end. A child process would contain that, but could not read a
running node's transaction. So `boltfile` reads the format itself, with every bound checked.

## Healing

A node that finds damage could restart at once. But a restart takes a new Raft identity, so with another node down that would end the quorum.
Its vote rests on the log in memory, which is whole. So it stays until the others are a quorum without it (`TestReaderFindsDamageAndItsNodeHeals`).

Data on the disk turns over in two minutes, and every use of it is verified. The scrub therefore runs only every ten minutes, for the few records that last.

## What the tests cover

`TestDamageToADatabaseIsFoundOrHarmless` damages a small database that is trimmed and behind its log. With `-member.every-bit` one run tried
90,089 damages: 46,499 were found, and the rest left the batches, the trim and the members as they were, mostly by landing in free pages.
`TestDamageToAnyFileIsFoundOrLooksLikeAnOldDisk` does the same to the log and the stamp. `TestAnyDamageToOneNodeLosesNothing` strikes
real processes, running and stopped. `TestUpgradeAndRollBack` mixes this build with an earlier one, given its binary.

## Wrong guesses

- **That the cluster version in the database is etcd's own.** It starts as 3.0.0. The first verifier called every healthy disk damaged,
  and no node could join. A check that is too strict fails on all nodes at once, so each now refuses only what etcd could not use.
- **That a database is never ahead of its log.** etcd 3.7 hands committed entries to the database before it has logged them. Reading its source showed that in time.

## Left

- Batches that the first version wrote have no seal. An outside check changed some just after an upgrade, and they were served as they were. That window is about two minutes.
- Damage that etcd meets before we do, such as a truncated file under its memory map, ends the process. The next start heals it.
- A log that has lost its end looks like an old disk, which a minority may be.
- A store of one with a damaged disk does not start. Nothing salvages the rooms that are whole.

## Most disks lost

With two disks emptied under a running leader, a new era dropped every room although one copy was whole. That copy cannot be trusted to have
the last index ceilings: having stayed up proves nothing, since it may have been cut off while the other two committed. So the era still rises and all keys change,
but the era's first batch claims each room anew, and its owner starts a new meeting with the metadata and removals.
On the earlier build `TestRoomOutlivesAMajorityOfDisks` printed `eve was removed, and is back with the same token`, with no metadata and no `room.ended`.

Writing it showed a related hole. A leader ignored what workers said of any era but its own, so disks from an earlier era handed out old epochs
(`TestDisksFromAnEarlierEraStartANewOne`: `era 31999768 follows 31999770`). A later era now counts as lost commits.

## Credentials

etcd reads its certificate's file at every handshake, so an emptied file broke Raft while the node logged that it was keeping the old one
(`TestEmptiedCredentialFilesChangeNothing`: `gave up waiting for the nodes to vote`). etcd takes paths only. A copy in the data directory would put the private key
on the disk that gets snapshotted, and a temporary folder may be read-only or cleaned. So on Linux it is given files in memory, as `/proc/self/fd/N`.
