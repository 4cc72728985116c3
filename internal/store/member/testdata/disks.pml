/*
 * A model of a store whose machines are replaced while the old ones keep their disks, for Spin. TestModel runs it.
 *
 * Each of three names has two machines. Any machine may stop at any moment, and any three stopped machines with
 * different names may compare their logs, since each may have been started with any --peers. No operator steps in.
 * The last machine stays empty, which keeps the search short: two replacements are enough to leave most old disks behind.
 * rejoin.pml covers the entries of the log. Here a log is only its last position and its last list of voters.
 *
 * The claim: a comparison goes on only if the running cluster has no quorum, and only from a log that has all that
 * was acknowledged. Each FLAW_ takes one rule out, and must break the claim.
 */
#ifndef ENTRIES
#define ENTRIES 5
#endif

/* A set of disks has a bit for each. Disks 0 and 1 have the first name, 2 and 3 the second, and so on. */
#define FIRST_MACHINES (1 | 4 | 16)
#define bit(d) (1 << (d))
#define has(set, d) (((set) >> (d)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define namesake(d) ((d) ^ 1)

/* What is on each disk. An empty one is at position 0. */
byte position[6], voters[6];

/* The running cluster: its nodes, its committed log, and the one entry that may follow that. */
byte running, committed, current, proposed, next, stored;
bool elected;

byte entries, acknowledged;
hidden byte best, present, kept, j;

#define hasQuorum (count(running & current) >= 2)
#define mayPropose (hasQuorum && proposed == committed && entries < ENTRIES)
inline propose(list) { entries++; proposed = entries; next = list; stored = 0 }

proctype machine(byte d) {
end:	do
	:: d_step { has(running, d) -> running = running & ~bit(d) }
	/* join.go: a quorum admits it, and it copies the committed log. */
	:: d_step { hasQuorum && elected && !has(running, d) && !has(running, namesake(d)) ->
		running = running | bit(d);
		if :: position[d] != proposed -> position[d] = committed; voters[d] = current :: else fi }
	/* Raft. */
	:: atomic { has(running, d) && position[d] != proposed ->
		position[d] = proposed; stored = (proposed == committed -> 0 : stored | bit(d));
#ifdef FLAW_ONLY_THE_LIST_IN_THE_STAMP_COUNTS
		if :: voters[d] = next :: skip fi;
#else
		voters[d] = next;
#endif
		if
		:: proposed != committed && count(stored & current) >= 2 -> committed = proposed; acknowledged = proposed; current = next; elected = true; stored = 0
		:: else
		fi }
	/* membership.go: the old disk loses its vote, and then the new one gets it. */
	:: d_step { mayPropose && elected && has(running, d) && has(current, namesake(d)) && count(current) == 3 ->
#ifdef FLAW_A_VOTE_PASSES_IN_ONE_CHANGE
		propose(current & ~bit(namesake(d)) | bit(d))
#else
		propose(current & ~bit(namesake(d)))
#endif
		}
	:: d_step { mayPropose && elected && has(running, d) && !has(current, d) && !has(current, namesake(d)) -> propose(current | bit(d)) }
	od
}

/* compare.go, for one machine of each name. */
inline compare(a, b, c) {
	present = bit(a) | bit(b) | bit(c);
	best = (position[b] > position[a] -> b : a);
	best = (position[c] > position[best] -> c : best);
#ifdef FLAW_A_NAME_STANDS_FOR_A_DISK
	kept = (position[a] > 0) << a | (position[b] > 0) << b | (position[c] > 0) << c;
#else
	kept = ((position[a] > 0) << a | (position[b] > 0) << b | (position[c] > 0) << c) & voters[best];
#endif
	if
	:: !(present & running) && count(kept) >= 2 ->
		assert(!hasQuorum && position[best] >= acknowledged);
#ifdef FLAW_A_NEW_DISK_VOTES_FROM_THE_START
		running = present; voters[best] = present;
#else
		running = kept;
#endif
		committed = position[best]; proposed = committed; current = voters[best]; next = current; stored = 0; elected = false
	:: else
	fi
}

proctype store() {
end:	do
	/* A new leader's first entry is empty. */
	:: d_step { mayPropose && !elected -> propose(current) }
	:: d_step { compare(0, 2, 4) } :: d_step { compare(0, 2, 5) } :: d_step { compare(0, 3, 4) } :: d_step { compare(0, 3, 5) }
	:: d_step { compare(1, 2, 4) } :: d_step { compare(1, 2, 5) } :: d_step { compare(1, 3, 4) } :: d_step { compare(1, 3, 5) }
	od
}

init {
	atomic {
		running = FIRST_MACHINES; current = running; next = running; elected = true;
		entries = 1; committed = 1; proposed = 1; acknowledged = 1;
		for (j : 0 .. 5) { position[j] = has(running, j); voters[j] = has(running, j) * running };
		run machine(0); run machine(1); run machine(2); run machine(3); run machine(4); run store()
	}
}
