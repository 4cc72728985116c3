/*
 * A model of how store nodes rejoin, for Spin. TestModel runs it.
 *
 * Raft is taken as correct among voters that remember, so an election or an append
 * is one step here. A copy changes the log in place, one entry at a time. Messages may be lost
 * or late: no step has to happen, and a leader keeps the acknowledgements of voters that have
 * died. It may commit on its followers' disks alone. Any node may crash or stop at any moment,
 * with or without its machine.
 * Node BAD may also come back on an old, empty or damaged disk, or never.
 *
 * The claim: whatever a leader acknowledges includes all that was acknowledged before.
 * Each FLAW_ takes one rule out, and must break the claim.
 */
#define N 3
#define BAD 0
#ifndef STOPS
#define STOPS 3
#endif
#ifndef TERMS
#define TERMS 4
#endif
#define LONGEST (TERMS + 1)

mtype = { down, gone, waiting, learner, voter };

/* An entry is twice its term, and one more if it is the write. Those past the end are 0. */
typedef Log { byte length; byte entry[LONGEST] }
hidden byte i, k, best, highest;
#define termOf(l) (l.length == 0 -> 0 : l.entry[l.length - 1] / 2)
#define ahead(a, b) (termOf(a) > termOf(b) || termOf(a) == termOf(b) && a.length > b.length)
#define same(a, b) (termOf(a) == termOf(b) && a.length == b.length)
/* Whether log a has all that b has, going by positions as the code does. */
#define covers(a, b) (b.length == 0 || a.entry[b.length - 1] / 2 == termOf(b))
inline copy(to, from) { to.length = from.length; for (k : 0 .. LONGEST - 1) { to.entry[k] = from.entry[k] }; skip }
inline cut(it, size) { do :: it.length > size -> it.length--; it.entry[it.length] = 0 :: else -> break od; skip }
inline push(it, value) { it.entry[it.length] = value; it.length++ }
#define erase(l) cut(l, 0)

/* copier.go: skip what matches, and write the first entry that does not. */
inline fetch(to, from) {
	i = 0;
	do :: to.entry[i] / 2 == from.entry[i] / 2 -> i++ :: else -> break od;
	cut(to, i); push(to, from.entry[i])
}

/* What is on a disk. */
Log log[N];
byte vote[N];
byte cluster[N]; /* That of the ID in the log. */
byte id[N];

/* What is in memory. */
mtype phase[N];
bool leads[N];
byte matched[N]; /* A leader's: the voters that have its last entry on their disks. */

/* The seat that a cluster has for a waiting node's new ID, and the log that it must copy. */
mtype seat[N];
byte seatCluster[N], seatTerm[N];
Log seatLog[N];

/* A node's receipt, and the node that keeps it, or N. */
byte keeper[N], receiptVote[N], receiptID[N];
Log receiptLog[N];
bool inherited[N]; /* It has outlived its keeper's process, in that one's mark. */

/* Whether a node's machine has a mark. Only BAD's disk can come to differ from that, so only its mark has contents. */
bool marked[N];
bool handed[N]; /* The mark was left beside a receipt. */
byte markVote, markID, markCluster;
Log markLog;

/* BAD's old disk. */
Log oldLog;
byte oldVote, oldCluster, oldID;

/* The last log that a leader has acknowledged, and that leader's cluster. */
Log committed;
byte committedIn, written, stops, clusters;

#define votes(n, c) (phase[n] == voter && cluster[n] == c)
#define runs(n, c) ((phase[n] == voter || phase[n] == learner) && cluster[n] == c)
#define quorum(bits) (bits == 3 || bits >= 5)
#define third(a, b) (3 - a - b)

inline dropSeat(n) { seat[n] = 0; seatCluster[n] = 0; seatTerm[n] = 0; erase(seatLog[n]) }
inline dropReceipt(n) { keeper[n] = N; inherited[n] = false; receiptVote[n] = 0; receiptID[n] = 0; erase(receiptLog[n]) }
inline dropKept(n) { for (i : 0 .. N - 1) { if :: keeper[i] == n -> dropReceipt(i) :: else fi }; skip }
inline dropMark(n) { marked[n] = false; handed[n] = false; if :: n == BAD -> markVote = 0; markID = 0; markCluster = 0; erase(markLog) :: else fi; skip }
/* mark.go: the mark follows each sync, and nothing reads it before the process ends. */
inline leaveMark(n) {
	marked[n] = true; handed[n] = false;
	if :: n == BAD -> markVote = vote[n]; markID = id[n]; markCluster = cluster[n]; copy(markLog, log[n]) :: else fi;
	skip
}
inline follow(n, term) { vote[n] = term; leads[n] = false; matched[n] = 0 }

inline halt(n) {
	/* The write may not have reached the leader's own disk. */
	if :: leads[n] && !(matched[n] & 1 << n) -> i = log[n].length - 1; cut(log[n], i) :: else fi;
	stops++; phase[n] = down; leads[n] = false; matched[n] = 0; dropSeat(n);
	for (i : 0 .. N - 1) { if :: keeper[i] == n -> inherited[i] = true :: else fi };
	skip
}

/* This ends a copy, or is all of one that goes to a new folder. It replaces the vote too. */
inline takeSeat(n) {
	copy(log[n], seatLog[n]); cluster[n] = seatCluster[n]; id[n]++;
	vote[n] = (seatTerm[n] > termOf(log[n]) -> seatTerm[n] : termOf(log[n]));
	phase[n] = seat[n]; dropSeat(n);
	if :: n != BAD -> dropMark(n) :: else fi;
	skip
}

/* compare.go: the waiting node with the most complete log seats all that wait in a new cluster. */
inline compare() {
	best = N; highest = 0; clusters++;
	for (i : 0 .. N - 1) {
		if
		:: phase[i] == waiting ->
			highest = (vote[i] > highest -> vote[i] : highest);
			highest = (termOf(log[i]) > highest -> termOf(log[i]) : highest);
			if :: best == N || ahead(log[i], log[best]) -> best = i :: else fi
		:: else
		fi
	}
	for (i : 0 .. N - 1) {
		if
		:: phase[i] == waiting -> seat[i] = voter; seatCluster[i] = clusters; seatTerm[i] = highest + 1; copy(seatLog[i], log[best])
		:: else
		fi
	}
	takeSeat(best)
}

inline acknowledge(n) {
	if
	:: quorum(matched[n]) && !covers(committed, log[n]) ->
		for (k : 0 .. LONGEST - 1) { assert(committed.entry[k] % 2 == 0 || log[n].entry[k] == committed.entry[k]) };
		copy(committed, log[n]); committedIn = cluster[n]
	:: else
	fi
}

#ifdef FLAW_MAJORITY_COMPARES
#define comparable ((phase[0] == waiting) + (phase[1] == waiting) + (phase[2] == waiting) >= 2)
#else
#define present(n) (phase[n] == waiting || phase[n] == gone)
#define comparable (present(0) && present(1) && present(2))
#endif

#ifdef FLAW_ANY_DISK_MATCHES_A_MARK
#define proven (id[BAD] == markID && cluster[BAD] == markCluster)
#else
#define proven (id[BAD] == markID && cluster[BAD] == markCluster && vote[BAD] >= markVote && covers(log[BAD], markLog))
#endif

/* What node n does with node p. */
proctype pair(byte n, p) {
end:	do
	/* Raft. A new leader's first entry is empty. */
	:: d_step { votes(n, cluster[n]) && votes(p, cluster[n]) && !ahead(log[p], log[n]) && vote[p] <= vote[n] && vote[n] < TERMS ->
		follow(p, vote[n] + 1); vote[n]++; leads[n] = true; push(log[n], 2 * vote[n]); matched[n] = 1 << n }
	:: d_step { runs(n, cluster[p]) && runs(p, cluster[p]) && vote[p] > vote[n] -> follow(n, vote[p]) }
	:: d_step { leads[n] && runs(p, cluster[n]) && vote[p] <= vote[n] ->
		follow(p, vote[n]); copy(log[p], log[n]);
		if :: phase[p] == voter -> matched[n] = matched[n] | 1 << p :: else fi;
		acknowledge(n) }

	/* membership.go: the other two commit each change of p's seat, and all that came before it. */
#define commits(n, p) (leads[n] && votes(third(n, p), cluster[n]) && vote[third(n, p)] == vote[n] && (matched[n] & 1 << third(n, p)))
	:: d_step { commits(n, p) && phase[p] == waiting && seat[p] == 0 ->
		seat[p] = learner; seatCluster[p] = cluster[n]; copy(seatLog[p], log[n]) }
	:: d_step { commits(n, p) && phase[p] == learner && cluster[p] == cluster[n] && same(log[p], log[n]) -> phase[p] = voter; dropReceipt(p); dropMark(p) }
	/* catchup.go: a node that joins copies in steps, and may give up after any. */
#define copying(n, p) (phase[n] == waiting && seat[n] != 0 && runs(p, seatCluster[n]))
	:: d_step { copying(n, p) && !covers(log[n], seatLog[n]) -> fetch(log[n], seatLog[n]) }
	:: d_step { copying(n, p) -> takeSeat(n) }
	/* A member that has fallen behind copies committed entries under its own ID, and keeps its vote. */
	:: d_step { runs(n, committedIn) && runs(p, committedIn) && !leads[n] && covers(log[p], committed) && !covers(log[n], committed) ->
		fetch(log[n], committed);
#ifdef FLAW_CATCHING_UP_FORGETS_THE_VOTE
		vote[n] = 0;
#endif
		vote[n] = (termOf(log[n]) > vote[n] -> termOf(log[n]) : vote[n]) }

	/* borrow.go: a node copies the most complete log from one that cannot lead, and may give up after any entry. */
#define lends(p, n) (ahead(log[p], log[n]) && comparable && (phase[third(n, p)] == gone || !ahead(log[third(n, p)], log[p])))
	:: d_step { phase[n] == waiting && phase[p] == waiting && lends(p, n) ->
		dropSeat(n); fetch(log[n], log[p]); vote[n] = (termOf(log[n]) > vote[n] -> termOf(log[n]) : vote[n]) }

	/* receipt.go */
	:: d_step { phase[n] == voter && votes(p, cluster[n]) && stops < STOPS ->
		halt(n); dropKept(n); keeper[n] = p; inherited[n] = false; receiptVote[n] = vote[n]; receiptID[n] = id[n]; copy(receiptLog[n], log[n]);
		leaveMark(n);
#ifndef FLAW_A_RECEIPT_LEAVES_THE_MARK
		handed[n] = true
#endif
		}
#ifdef FLAW_ANY_DISK_RESUMES
#define matches(n) (receiptID[n] == id[n])
#else
#define matches(n) (receiptID[n] == id[n] && receiptVote[n] == vote[n] && same(receiptLog[n], log[n]))
#endif
	:: d_step { phase[n] == waiting && keeper[n] == p && !inherited[n] && matches(n) -> phase[n] = voter; dropSeat(n);
#ifndef FLAW_RECEIPT_LASTS
		dropReceipt(n)
#endif
		}
	/* BAD may have resumed from any of its old marks, so it is taken to offer every receipt. */
#ifdef FLAW_ANY_KEEPER_WILL_DO
#define offers(p, n) (phase[p] == voter)
#else
#define offers(p, n) (phase[p] == voter && (p == BAD || keeper[n] == p && matches(n)))
#endif
	:: d_step { phase[n] == down && handed[n] && (n != BAD || proven) && offers(p, n) -> phase[n] = voter; dropReceipt(n); dropMark(n) }
#ifdef AN_INHERITED_RECEIPT_NEEDS_NO_MARK /* This flaw takes four stops, which is more than TestModel plays. */
	:: d_step { phase[n] == waiting && keeper[n] != N && matches(n) && offers(p, n) -> phase[n] = voter; dropSeat(n); dropReceipt(n) }
#endif

#ifdef FLAW_SURVIVOR_IS_TRUSTED
	/* A node that has stayed up seats one that has come back, with no quorum. */
	:: d_step { phase[n] == voter && phase[p] == waiting && seat[p] == 0 ->
		seat[p] = voter; seatCluster[p] = cluster[n]; seatTerm[p] = vote[n]; copy(seatLog[p], log[n]) }
#endif
	od
}

proctype node(byte n) {
end:	do
	:: d_step { leads[n] && !written -> push(log[n], 2 * vote[n] + 1); written++; matched[n] = 0 }
	:: d_step { leads[n] && !(matched[n] & 1 << n) -> matched[n] = matched[n] | 1 << n; acknowledge(n) }
	:: d_step { phase[n] != down && phase[n] != gone && stops < STOPS -> halt(n); dropKept(n) }
	:: d_step { phase[n] == voter && stops < STOPS -> halt(n); leaveMark(n) }
	/* BAD may wait on another machine, and so leave its mark where it is. */
	:: d_step { phase[n] == down && n == BAD -> phase[n] = waiting }
	:: d_step { phase[n] == down -> phase[n] = waiting; dropMark(n); dropKept(n) }
	:: d_step { phase[n] == down && marked[n] && !handed[n] && (n != BAD || proven) -> phase[n] = voter; dropMark(n) }
	od
}

proctype store() {
end:	do
	:: d_step { comparable && clusters < 3 -> compare() }
	:: d_step { phase[BAD] != gone -> copy(oldLog, log[BAD]); oldVote = vote[BAD]; oldCluster = cluster[BAD]; oldID = id[BAD] }
	:: d_step { phase[BAD] == down -> copy(log[BAD], oldLog); vote[BAD] = oldVote; cluster[BAD] = oldCluster; id[BAD] = oldID }
	:: d_step { phase[BAD] == down -> phase[BAD] = gone }
	/* datadir.go: a damaged disk is the same as an empty one. */
	:: d_step { phase[BAD] == down ->
#ifdef FLAW_DAMAGE_IS_EVIDENCE
		for (k : 0 .. LONGEST - 1) { log[BAD].entry[k] = log[BAD].entry[k] / 2 * 2 }; skip
#else
		erase(log[BAD]); vote[BAD] = 0; cluster[BAD] = 0
#endif
		}
	od
}

init {
	byte n;
	atomic {
		clusters = 1;
		for (n : 0 .. N - 1) {
			phase[n] = voter; cluster[n] = 1; vote[n] = 1; push(log[n], 2); keeper[n] = N;
			run node(n); run pair(n, (n + 1) % N); run pair(n, (n + 2) % N)
		}
		run store()
	}
}
