/*
 * A model of disks from both sides of a restore, for Spin. TestModel runs it.
 *
 * All three disks may be restored from one first copy at any time. Node BAD may also come back empty, or on any disk that
 * it ever had. No clock is trusted, so a lineage may get any name that is new, and above those on the disks.
 * There is one era. restores_test.go simulates several.
 * rejoin.pml covers the entries of the log. Here a log is only its lineages, and whether it has the one write.
 *
 * The claim: a comparison goes on only from a log that has the write, if that was acknowledged since the last restore.
 * Each FLAW_ takes one rule out, and must break the claim.
 */
#define N 3
#define BAD 0

/* past has a bit for each lineage in the stamp, and latest is the last of them. lineage is that of the last entry. */
typedef Disk { byte past, latest, lineage; bool written }
Disk disk[N], backup, old, blank;

/* The running cluster's log, and the nodes that have all of it. */
Disk log;
byte matched;
bool proposed, acknowledged;
hidden byte i, best, witnesses, rivals, held, highest;
byte used;

#define has(set, member) (((set) >> (member)) & 1)
#define rank(d) (2 * d.lineage + d.written)
inline copy(to, from) { to.past = from.past; to.latest = from.latest; to.lineage = from.lineage; to.written = from.written }
inline halt() { copy(log, blank); matched = 0 }

/* compare.go, and checkBranch in lineage.go. */
#ifdef FLAW_THE_HIGHEST_TERM_GOES_ON
#define proven true
#else
#define proven (rivals == 0 || witnesses >= 2)
#endif
inline compare(name) {
	halt(); best = 0; witnesses = 0; rivals = 0; held = 0; highest = 0;
	for (i : 0 .. N - 1) {
		best = (rank(disk[i]) > rank(disk[best]) -> i : best);
		highest = (disk[i].latest > highest -> disk[i].latest : highest);
		held = held + (disk[i].lineage != 0)
	}
	for (i : 0 .. N - 1) {
		if
		:: has(disk[i].past, disk[best].lineage) -> witnesses++
		:: else -> rivals = rivals + (disk[i].lineage != 0 && !has(disk[best].past, disk[i].lineage))
		fi
	}
	if
	:: held >= 2 && proven && name > highest && !has(used, name) ->
		assert(disk[best].written || !acknowledged);
		used = used | 1 << name; disk[best].past = disk[best].past | 1 << name; disk[best].latest = name; copy(log, disk[best])
	:: else
	fi
}

#define seated(n) (disk[n].latest == log.latest)

proctype node(byte n) {
end:	do
	:: d_step { log.latest != 0 ->
		copy(disk[n], log); matched = matched | 1 << n;
		acknowledged = acknowledged || log.written && log.lineage == log.latest && (matched == 3 || matched >= 5) }
	od
}

proctype store() {
end:	do
	/* A leader's first entry, and then the write. */
	:: d_step { log.lineage != log.latest && seated(0) + seated(1) + seated(2) >= 2 -> log.lineage = log.latest; matched = 0 }
	:: d_step { log.latest != 0 && log.lineage == log.latest && !proposed -> proposed = true; log.written = true; matched = 0 }
	:: d_step { compare(2) } :: d_step { compare(3) } :: d_step { compare(4) }
	:: d_step { halt(); for (i : 0 .. N - 1) { copy(disk[i], backup) }; acknowledged = false }
	:: d_step { copy(old, disk[BAD]) }
	:: d_step { copy(disk[BAD], old) }
	:: d_step { copy(disk[BAD], blank) }
	od
}

init {
	byte n;
	atomic {
		log.past = 2; log.latest = 1; log.lineage = 1; used = 2; copy(backup, log);
		for (n : 0 .. N - 1) { copy(disk[n], log); run node(n) }
		run store()
	}
}
