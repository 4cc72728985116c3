/*
 * A model of one room in a store whose disks may all go back, for Spin. TestModel runs it.
 *
 * rejoin.pml shows that a cluster loses nothing, so the store is one log here. At a comparison of
 * logs it begins a lineage, from its own log or from any earlier copy. Workers crash, are
 * replaced while they still run, and reach each lineage at any time or never.
 *
 * The claims: no key, SSRC and index is used twice, and no owner adds to a log that lacks a record
 * which the store had acknowledged to it. Each FLAW_ takes one rule out, and must break one of them.
 *
 * There is one slot, and each claim's range has one SSRC. A room may be claimed again at any
 * time, which covers the claim that follows when an owner or a ticket is ahead of the log.
 */
#define WORKERS 2
#ifndef COMMITS
#define COMMITS 5
#endif
/* With fewer, no lineage that is lost has a comparison. */
#ifndef LINEAGES
#define LINEAGES 3
#endif
#define KEYS 4
#define INDEXES 4
/* blocks.go: a run has so many ranges, and the runs that two skips can reach end here. */
#define RUN 3
#define RANGES (RUN * (1 + RUN * (1 + RUN)))

typedef Log {
	/* Each entry is the name of the lineage in which it was added. */
	byte length; byte entry[COMMITS + 1];
	byte epoch, owner, key, ssrc, ceiling, claims;
	/* The lineage of the newest claim, and whether its Assign has yet to be sent. */
	byte claimedIn; bool unassigned;
	/* custody.go */
	byte whole; bool unvouched
}
Log log, saved;
byte lineage = 1, keys, commits;
hidden byte k;

inline copy(to, from) {
	to.length = from.length; for (k : 0 .. COMMITS) { to.entry[k] = from.entry[k] };
	to.claimedIn = from.claimedIn; to.unassigned = from.unassigned; to.epoch = from.epoch; to.owner = from.owner; to.key = from.key;
	to.ssrc = from.ssrc; to.ceiling = from.ceiling; to.claims = from.claims;
	to.whole = from.whole; to.unvouched = from.unvouched
}

/* An owner, and the position and lineage of its last acknowledged record. A block is one index, which it uses at once. It last ran in the lineage ranIn. */
typedef Worker { bool runs, frozen; byte epoch, key, ssrc, fresh, next, ranIn, vouched, lineage, position }
Worker worker[WORKERS];
/* Each has a bit for each index. */
byte used[KEYS * RANGES];
#define stream(w) used[worker[w].key * RANGES + worker[w].ssrc]

#define mayCommit (commits < COMMITS)
#define mayRekey (keys + 1 < KEYS)
#define holds(w) (worker[w].runs && log.owner == w && log.epoch == worker[w].epoch)
/* The store takes an entry only directly after the last. */
#define owns(w) (holds(w) && worker[w].position == log.length)
inline commit() { commits++; log.length++; log.entry[log.length] = lineage }
inline hear(x) { worker[x].lineage = lineage; worker[x].position = log.length }
inline append(x) { assert(log.entry[log.length] == worker[x].lineage); commit(); hear(x) }
inline stop(x) {
	worker[x].runs = false; worker[x].frozen = false; worker[x].epoch = 0; worker[x].key = 0; worker[x].ssrc = 0; worker[x].fresh = 0;
	worker[x].next = 0; worker[x].ranIn = 0; worker[x].vouched = 0; worker[x].lineage = 0; worker[x].position = 0
}
inline newKeys() { keys++; log.key = keys; log.ssrc = 0; log.ceiling = 0; log.claims = 0 }
inline use(x) { assert(!(stream(x) & 1 << worker[x].next)); stream(x) = stream(x) | 1 << worker[x].next; worker[x].next++ }
inline rotate(x) { worker[x].ssrc = worker[x].fresh; worker[x].next = 0; worker[x].frozen = false }
inline enterLineage(x) {
#ifndef FLAW_A_RETURNING_OWNER_RAISES_ITS_CEILINGS
	worker[x].frozen = worker[x].frozen || worker[x].ranIn != lineage;
#endif
	worker[x].ranIn = lineage
}
inline carryKeys() {
#ifdef FLAW_EVERY_SKIP_IS_ALIKE
	log.claims = (log.whole != lineage -> (log.claims / RUN + 1) * RUN : log.claims);
#else
#ifndef FLAW_RANGES_GO_ON_IN_A_NEW_HISTORY
	log.claims = (log.whole != lineage -> (log.claims + 1) * RUN : log.claims);
#endif
#endif
	log.whole = lineage
}
inline claim(y) {
	commit(); carryKeys();
	if :: log.claims % RUN == RUN - 1 -> newKeys() :: else fi;
#ifdef FLAW_AN_EPOCH_NEVER_LEAPS
	log.epoch++;
#else
	/* epochs.go: a room's first claim in a lineage leaps, by a distance that is that lineage's own. */
	log.epoch = log.epoch + (log.claimedIn != lineage -> lineage * (COMMITS + 1) : 1);
#endif
	log.claimedIn = lineage; log.owner = y; log.claims++; log.unassigned = false
}
inline start(y) {
	stop(y);
	worker[y].runs = true; worker[y].epoch = log.epoch; worker[y].key = log.key; worker[y].fresh = log.claims; worker[y].ranIn = lineage; hear(y)
}

/* A worker may have run a claim in a lineage that was lost, and have forgotten that. */
#ifdef FLAW_AN_EARLIER_HISTORYS_CLAIM_IS_ASSIGNED
#define assignable log.unassigned
#else
#define assignable (log.unassigned && log.claimedIn == lineage)
#endif

/* A break. For the indexes alone, the skip would do without it. */
#define doubted (log.whole != lineage || log.unvouched)

#ifdef FLAW_A_SUCCESSOR_KEEPS_AN_EARLIER_HISTORYS_SSRC
#define skipped false
#else
#define skipped (log.ssrc / RUN < log.claims / RUN)
#endif

#ifdef FLAW_AN_OWNER_HANDS_OVER_AFTER_A_LOST_VOUCH
#define handsOver(w) true
#else
#define handsOver(w) (worker[w].vouched == 0 || worker[w].vouched == lineage)
#endif

proctype own(byte w) {
end:	do
	:: d_step { worker[w].runs && worker[w].ssrc < worker[w].fresh -> rotate(w); use(w) }
	:: d_step { mayCommit && owns(w) && worker[w].next < INDEXES ->
		enterLineage(w); append(w); log.ssrc = worker[w].ssrc; log.ceiling = worker[w].next + 1;
		if :: !worker[w].frozen -> use(w) :: else fi }
	:: d_step { mayCommit && owns(w) && log.whole != lineage -> enterLineage(w); append(w); carryKeys(); worker[w].vouched = lineage }
	:: d_step { worker[w].runs -> stop(w) }

	/* A crash claim brings the next block. Its owner starts when the Assign comes. */
	:: d_step { mayCommit && log.ceiling < INDEXES && mayRekey ->
		if :: doubted -> newKeys(); log.unvouched = false :: else fi;
		claim(w); log.ceiling++; log.unassigned = true }
	:: d_step { assignable && log.owner == w && !holds(w) ->
		start(w); log.unassigned = false; worker[w].ssrc = log.ssrc; worker[w].next = log.ceiling - 1;
		if :: skipped -> rotate(w) :: else fi;
		use(w) }

	/* A drain's claim needs no word from the old owner, which hands its place over if it runs. */
	:: d_step { mayCommit && !worker[w].runs && log.owner == 1 - w && mayRekey ->
		log.unvouched = log.unvouched || log.whole != lineage;
		if
		:: holds(1 - w) && handsOver(1 - w) ->
			enterLineage(1 - w); claim(w); start(w);
			if
			:: log.key == worker[1 - w].key ->
#ifndef FLAW_A_DRAIN_THAWS
				worker[w].frozen = worker[1 - w].frozen;
#endif
				worker[w].ssrc = worker[1 - w].ssrc; worker[w].next = worker[1 - w].next
			:: else
			fi;
			stop(1 - w)
		:: else -> claim(w)
		fi }
	od
}

proctype store() {
end:	do
	:: d_step { copy(saved, log) }
	:: d_step { lineage < LINEAGES -> lineage++ }
	:: d_step { lineage < LINEAGES -> lineage++; copy(log, saved) }
	od
}

init {
	atomic {
		log.owner = WORKERS; log.whole = 1; log.claimedIn = 1; copy(saved, log);
		run own(0); run own(1); run store()
	}
}
