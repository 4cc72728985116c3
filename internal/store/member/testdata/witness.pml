/*
 * A model of marks that most nodes have left behind, for Spin. TestModel runs it.
 *
 * rejoin.pml lets one node's disk go back. Here any may: each node has a first machine, on which it may leave a disk and its
 * mark, go on elsewhere from a copy, and return at any time. A disk is only its lineage and the length of its log.
 * One worker is the witness. It makes a room whenever it is served, and remembers where that was acknowledged.
 *
 * The claims: the worker is never served by a log that lacks its room, since the roll call takes that back. No node gives up its log
 * for one of an earlier lineage. Each FLAW_ takes one rule out, and must break one of them.
 *
 * Clocks are right here, so each lineage is named above all earlier ones. branches.pml has wrong ones.
 */
#define N 3
#ifndef LINEAGES
#define LINEAGES 3
#endif
#define LONGEST 2

mtype = { waiting, running };

/* A log has the room if it has the commit that made it. */
typedef Disk { byte lineage, length; bool hasRoom }
Disk disk[N], left[N];
/* Whether the disk that was left behind still has its mark. */
bool leftMarked[N];
mtype phase[N];
/* The latest lineage with which a server has greeted a node's process. */
byte witnessed[N];

/* What the worker was last told by a leader that served it. */
byte heardLineage, heardLength;
/* The lineage whose roll call is owed, and the log that it kept. A lineage stands for its generation too. */
byte owed, keptLineage, keptLength;
byte named = 1;
hidden byte i, best;

#define max(a, b) (a > b -> a : b)
#define latest(n) max(disk[n].lineage, witnessed[n])
#define ahead(a, b) (disk[a].lineage > disk[b].lineage || disk[a].lineage == disk[b].lineage && disk[a].length > disk[b].length)
#define with(n, p) (phase[p] == running && disk[p].lineage == disk[n].lineage && !ahead(p, n))
#define quorate(n, p) (phase[n] == running && with(n, p))

inline copy(to, from) { to.lineage = from.lineage; to.length = from.length; to.hasRoom = from.hasRoom }
inline endRun(n) { phase[n] = waiting }

/* lead/ahead.go */
#ifdef FLAW_ONLY_A_LONGER_LOG_IS_A_LOSS
#define lost (heardLineage >= keptLineage && heardLength > keptLength)
#else
#define lost (heardLineage > keptLineage || heardLineage == keptLineage && heardLength > keptLength)
#endif
#define writtenOff (owed == disk[n].lineage -> heardLineage < keptLineage : heardLineage < disk[n].lineage)

#ifdef FLAW_A_GREETING_ENDS_NO_RUN
#define outdates(n) false
#else
#define outdates(n) (heardLineage > disk[n].lineage)
#endif

#ifdef FLAW_A_NODE_FOLLOWS_ANY_LEADER
#define mayFollow(p, n) true
#else
#define mayFollow(p, n) (disk[n].lineage >= latest(p))
#endif

/* What node n does with node p. */
proctype pair(byte n, p) {
end:	do
	/* n leads, and the worker greets it. */
	:: d_step { quorate(n, p) && outdates(n) -> witnessed[n] = heardLineage; endRun(n) }
	:: d_step { quorate(n, p) && !outdates(n) && disk[n].length < LONGEST ->
		assert(heardLineage == 0 || disk[n].hasRoom || owed == disk[n].lineage && lost || writtenOff);
		owed = (owed == disk[n].lineage -> 0 : owed);
		/* This is a new room, which no other disk has. */
		for (i : 0 .. N - 1) { disk[i].hasRoom = false; left[i].hasRoom = false };
		disk[n].length++; disk[n].hasRoom = true; copy(disk[p], disk[n]);
		heardLineage = disk[n].lineage; heardLength = disk[n].length }
	/* watch.go */
	:: d_step { phase[n] == running && latest(p) > disk[n].lineage -> endRun(n) }
	/* join.go: n and the third node admit p. */
	:: d_step { quorate(n, 3 - n - p) && phase[p] == waiting && mayFollow(p, n) ->
		assert(disk[p].lineage <= disk[n].lineage);
		/* Its old ID has no vote in this lineage any more, as rejoin.pml shows. */
		leftMarked[p] = leftMarked[p] && left[p].lineage != disk[n].lineage;
		copy(disk[p], disk[n]); phase[p] = running }
	od
}

/* A node that is down is one that takes no step. One that runs has a mark. */
proctype node(byte n) {
end:	do
	:: d_step { endRun(n) }
	/* It goes on elsewhere, or returns. */
	:: d_step { left[n].lineage == 0 && phase[n] == running -> copy(left[n], disk[n]); leftMarked[n] = true; endRun(n); witnessed[n] = 0 }
	:: d_step { left[n].lineage != 0 && left[n].lineage < disk[n].lineage ->
		copy(disk[n], left[n]); phase[n] = (leftMarked[n] -> running : waiting); leftMarked[n] = false; witnessed[n] = 0 }
	od
}

/* compare.go */
inline compare() {
	best = 0; named++;
	for (i : 0 .. N - 1) { best = (ahead(i, best) -> i : best) }
	/* A roll call that is still owed keeps its log. */
	if :: owed != disk[best].lineage -> keptLineage = disk[best].lineage; keptLength = disk[best].length :: else fi;
	owed = named; disk[best].lineage = named; disk[best].length = 0;
	for (i : 0 .. N - 1) { copy(disk[i], disk[best]); phase[i] = running };
	skip
}

proctype store() {
end:	do
	:: d_step { phase[0] == waiting && phase[1] == waiting && phase[2] == waiting && named < LINEAGES -> compare() }
	od
}

init {
	byte n;
	atomic {
		for (n : 0 .. N - 1) {
			disk[n].lineage = 1; phase[n] = running;
			run node(n); run pair(n, (n + 1) % N); run pair(n, (n + 2) % N)
		}
		run store()
	}
}
