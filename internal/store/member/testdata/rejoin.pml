/*
 * A model of how store nodes rejoin, for Spin. TestModel runs it.
 *
 * Raft is taken as correct among voters that remember, so an election or an append
 * is one step here. Messages may be lost or late: no step has to happen, and a leader
 * keeps the acknowledgements of voters that have died. Any node may crash or stop at
 * any moment. Node BAD may also come back on an old, empty or damaged disk, or never.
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
#ifndef WRITES
#define WRITES 1
#endif

mtype = { down, gone, waiting, learner, voter };

/* A log is known by its last term, its length, and a bit for each write in it. */
typedef Log { byte term; byte length; byte writes }
#define ahead(a, b) (a.term > b.term || a.term == b.term && a.length > b.length)
#define same(a, b) (a.term == b.term && a.length == b.length)
inline copy(to, from) { to.term = from.term; to.length = from.length; to.writes = from.writes }
inline erase(l) { l.term = 0; l.length = 0; l.writes = 0 }

/* What is on a disk. */
Log log[N];
byte vote[N];
byte cluster[N]; /* That of the ID in the log. */
byte id[N];

/* What is in memory. */
mtype phase[N];
bool leads[N];
byte matched[N]; /* A leader's: the voters that have acknowledged its last entry. */

/* The seat that a cluster has for a waiting node's new ID, and the database that comes with it. */
mtype seat[N];
byte seatCluster[N], seatTerm[N];
Log seatLog[N];

/* A node's receipt, and the node that keeps it, or N. */
byte keeper[N], receiptVote[N], receiptID[N];
Log receiptLog[N];

/* BAD's old disk. */
Log oldLog;
byte oldVote, oldCluster, oldID;

byte acknowledged, written, stops, clusters;
hidden byte i, best, highest;

#define votes(n, c) (phase[n] == voter && cluster[n] == c)
#define runs(n, c) ((phase[n] == voter || phase[n] == learner) && cluster[n] == c)
#define quorum(bits) (bits == 3 || bits >= 5)
#define settled(n) (leads[n] && quorum(matched[n]))
#define third(a, b) (3 - a - b)

inline dropSeat(n) { seat[n] = 0; seatCluster[n] = 0; seatTerm[n] = 0; erase(seatLog[n]) }
inline dropReceipt(n) { keeper[n] = N; receiptVote[n] = 0; receiptID[n] = 0; erase(receiptLog[n]) }
inline follow(n, term) { vote[n] = term; leads[n] = false; matched[n] = 0 }

inline halt(n) {
	stops++; phase[n] = down; leads[n] = false; matched[n] = 0; dropSeat(n);
	for (i : 0 .. N - 1) { if :: keeper[i] == n -> dropReceipt(i) :: else fi };
	skip
}

/* The copy replaces the whole disk, the vote too. */
inline takeSeat(n) {
	copy(log[n], seatLog[n]); cluster[n] = seatCluster[n]; id[n]++;
	vote[n] = (seatTerm[n] > log[n].term -> seatTerm[n] : log[n].term);
	phase[n] = seat[n]; dropSeat(n)
}

/* compare.go: the waiting node with the most complete log seats all that wait in a new cluster. */
inline compare() {
	best = N; highest = 0; clusters++;
	for (i : 0 .. N - 1) {
		if
		:: phase[i] == waiting ->
			highest = (vote[i] > highest -> vote[i] : highest);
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

#ifdef FLAW_MAJORITY_COMPARES
#define comparable ((phase[0] == waiting) + (phase[1] == waiting) + (phase[2] == waiting) >= 2)
#else
#define present(n) (phase[n] == waiting || phase[n] == gone)
#define comparable (present(0) && present(1) && present(2))
#endif

/* What node n does with node p. */
proctype pair(byte n, p) {
end:	do
	/* Raft. A new leader's first entry is empty. */
	:: d_step { votes(n, cluster[n]) && votes(p, cluster[n]) && !ahead(log[p], log[n]) && vote[p] <= vote[n] && vote[n] < TERMS ->
		follow(p, vote[n] + 1); vote[n]++; leads[n] = true; log[n].term = vote[n]; log[n].length++; matched[n] = 1 << n }
	:: d_step { runs(n, cluster[p]) && runs(p, cluster[p]) && vote[p] > vote[n] -> follow(n, vote[p]) }
	:: d_step { leads[n] && runs(p, cluster[n]) && vote[p] <= vote[n] ->
		follow(p, vote[n]); copy(log[p], log[n]);
		if :: phase[p] == voter -> matched[n] = matched[n] | 1 << p :: else fi;
		if
		:: quorum(matched[n]) -> assert((acknowledged & ~log[n].writes) == 0); acknowledged = log[n].writes
		:: else
		fi }

	/* membership.go: the other two commit each change of p's seat, and all that came before it. */
#define commits(n, p) (leads[n] && votes(third(n, p), cluster[n]) && vote[third(n, p)] == vote[n] && (matched[n] & 1 << third(n, p)))
	:: d_step { commits(n, p) && phase[p] == waiting && seat[p] == 0 ->
		seat[p] = learner; seatCluster[p] = cluster[n]; copy(seatLog[p], log[n]) }
	:: d_step { commits(n, p) && phase[p] == learner && cluster[p] == cluster[n] && same(log[p], log[n]) -> phase[p] = voter; dropReceipt(p) }
	/* copier.go */
	:: d_step { phase[n] == waiting && seat[n] != 0 && runs(p, seatCluster[n]) -> takeSeat(n) }

	/* receipt.go */
	:: d_step { phase[n] == voter && votes(p, cluster[n]) && stops < STOPS ->
		halt(n); keeper[n] = p; receiptVote[n] = vote[n]; receiptID[n] = id[n]; copy(receiptLog[n], log[n]) }
#ifdef FLAW_ANY_DISK_RESUMES
#define matches(n) (receiptID[n] == id[n])
#else
#define matches(n) (receiptID[n] == id[n] && receiptVote[n] == vote[n] && same(receiptLog[n], log[n]))
#endif
	:: d_step { phase[n] == waiting && keeper[n] == p && matches(n) -> phase[n] = voter; dropSeat(n);
#ifndef FLAW_RECEIPT_LASTS
		dropReceipt(n)
#endif
		}

#ifdef FLAW_SURVIVOR_IS_TRUSTED
	/* A node that has stayed up seats one that has come back, with no quorum. */
	:: d_step { phase[n] == voter && phase[p] == waiting && seat[p] == 0 ->
		seat[p] = voter; seatCluster[p] = cluster[n]; seatTerm[p] = vote[n]; copy(seatLog[p], log[n]) }
#endif
	od
}

proctype node(byte n) {
end:	do
	:: d_step { leads[n] && written < WRITES -> log[n].writes = log[n].writes | 1 << written; written++; log[n].length++; matched[n] = 1 << n }
	:: d_step { phase[n] != down && phase[n] != gone && stops < STOPS -> halt(n) }
	:: d_step { phase[n] == down -> phase[n] = waiting }
	od
}

proctype store() {
end:	do
	:: d_step { comparable && clusters < 3 -> compare() }
	:: d_step { phase[BAD] != gone -> copy(oldLog, log[BAD]); oldVote = vote[BAD]; oldCluster = cluster[BAD]; oldID = id[BAD] }
	:: d_step { phase[BAD] == down -> copy(log[BAD], oldLog); vote[BAD] = oldVote; cluster[BAD] = oldCluster; id[BAD] = oldID }
	:: d_step { phase[BAD] == down -> phase[BAD] = gone }
	/* verify.go: a damaged disk is the same as an empty one. */
	:: d_step { phase[BAD] == down ->
#ifdef FLAW_DAMAGE_IS_EVIDENCE
		log[BAD].writes = 0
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
			phase[n] = voter; cluster[n] = 1; vote[n] = 1; log[n].term = 1; log[n].length = 1; keeper[n] = N;
			run node(n); run pair(n, (n + 1) % N); run pair(n, (n + 2) % N)
		}
		run store()
	}
}
