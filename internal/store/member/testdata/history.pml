/*
 * A model of one room in a store whose disks may all go back, for Spin. TestModel runs it.
 *
 * rejoin.pml shows that a cluster loses nothing, so the store is one log here. At a comparison of
 * logs it begins a history, from its own log or from any earlier copy. Workers crash, are
 * replaced while they still run, and reach each history at any time or never.
 *
 * The claims: no key and index is used twice, and no witness is served by a log that lacks a commit
 * which it has heard of, unless a new era has begun. Each FLAW_ takes one rule out, and must break one.
 *
 * One case is assumed away: an owner that was replaced, in a history that was lost, does not
 * come back before every witness of that. Nothing that is left could tell it from a plain restart.
 */
#define WORKERS 2
#ifndef COMMITS
#define COMMITS 6
#endif
#ifndef HISTORIES
#define HISTORIES 3
#endif

typedef Log {
	/* Each entry is the name of its history. */
	byte length; byte entry[COMMITS + 1];
	byte era, epoch, owner, key, ceiling;
	/* custody.go */
	byte whole; bool unvouched
}
Log log, saved;
byte history = 1, eras, keys, commits;
hidden byte k;

inline copy(to, from) {
	to.length = from.length; for (k : 0 .. COMMITS) { to.entry[k] = from.entry[k] };
	to.era = from.era; to.epoch = from.epoch; to.owner = from.owner; to.key = from.key; to.ceiling = from.ceiling;
	to.whole = from.whole; to.unvouched = from.unvouched
}

/* An owner, and the last commit that it has heard of. A block is one index. */
typedef Worker { bool runs, replaced; byte epoch, key, next, ceiling, greeted, era, history, index }
Worker worker[WORKERS];
unsigned used : 30;
#define use(w) (1 << (worker[w].key * 5 + worker[w].next))

#define mayCommit (commits < COMMITS)
#define owns(w) (worker[w].runs && worker[w].greeted == history && log.owner == w && log.epoch == worker[w].epoch && log.era == worker[w].era)
inline commit() { commits++; log.length++; log.entry[log.length] = history }
inline hear(x) { worker[x].era = log.era; worker[x].history = history; worker[x].index = log.length; worker[x].greeted = history }
inline stop(x) {
	worker[x].runs = false; worker[x].replaced = false; worker[x].epoch = 0; worker[x].key = 0; worker[x].next = 0; worker[x].ceiling = 0;
	worker[x].greeted = 0; worker[x].era = 0; worker[x].history = 0; worker[x].index = 0
}
inline newKeys() { keys++; log.key = keys; log.ceiling = 0 }
inline claim(y) {
	worker[1 - y].replaced = worker[1 - y].runs;
	commit(); log.epoch++; log.owner = y; log.whole = history;
	worker[y].runs = true; worker[y].epoch = log.epoch; worker[y].key = log.key; hear(y)
}

#define lost(w) (worker[w].era == log.era && (worker[w].index > log.length || log.entry[worker[w].index] != worker[w].history))
#ifdef FLAW_AN_INDEX_NAMES_A_COMMIT
#define lacks(w) (worker[w].era > log.era || worker[w].era == log.era && worker[w].index > log.length)
#else
#define lacks(w) (worker[w].era > log.era || lost(w))
#endif

#ifdef FLAW_KEYS_OUTLIVE_A_DOUBT
#define doubted false
#else
#define doubted (log.whole != history || log.unvouched)
#endif

#ifdef REPLACED_OWNERS_RETURN
#define mayReturn(w) true
#else
#define mayReturn(w) (!worker[w].replaced)
#endif

proctype own(byte w) {
end:	do
	:: d_step { worker[w].runs && worker[w].next < worker[w].ceiling -> assert(!(used & use(w))); used = used | use(w); worker[w].next++ }
	:: d_step { mayCommit && owns(w) && worker[w].ceiling < 4 -> commit(); worker[w].ceiling++; log.ceiling = worker[w].ceiling; hear(w) }
	:: d_step { mayCommit && owns(w) && log.whole != history -> commit(); log.whole = history; hear(w) }
	:: d_step { worker[w].runs -> stop(w) }

	/* rollback.go: a leader holds its log to a peer's word before it serves that peer. */
	:: d_step { worker[w].runs && worker[w].greeted != history && mayReturn(w) && keys < 5 ->
		if
		:: lacks(w) -> eras++; log.era = eras; newKeys(); log.owner = WORKERS; stop(w)
		:: else -> assert(!lost(w)); worker[w].greeted = history
		fi }

	/* A crash claim brings the next block. */
	:: d_step { mayCommit && !worker[w].runs && log.ceiling < 4 && keys < 5 ->
		if :: doubted -> newKeys(); log.unvouched = false :: else fi;
		claim(w); worker[w].next = log.ceiling; log.ceiling++; worker[w].ceiling = log.ceiling }

	/* A drain's claim needs no word from the old owner, which hands over the rest of its block if it runs. */
	:: d_step { mayCommit && !worker[w].runs && log.owner == 1 - w ->
#ifndef FLAW_A_DRAIN_VOUCHES
		log.unvouched = log.unvouched || log.whole != history;
#endif
		if
		:: worker[1 - w].runs && !worker[1 - w].replaced && worker[1 - w].epoch == log.epoch && worker[1 - w].era == log.era ->
			claim(w); worker[w].key = worker[1 - w].key; worker[w].next = worker[1 - w].next; worker[w].ceiling = worker[1 - w].next; stop(1 - w)
		:: else -> claim(w); stop(w)
		fi }
	od
}

proctype store() {
end:	do
	:: d_step { mayCommit -> commit() }
	:: d_step { copy(saved, log) }
	:: d_step { history < HISTORIES -> history++ }
	:: d_step { history < HISTORIES -> history++; copy(log, saved) }
	od
}

init {
	atomic {
		log.owner = WORKERS; log.whole = 1; copy(saved, log);
		run own(0); run own(1); run store()
	}
}
