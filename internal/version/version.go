// Package version numbers what the servers of a cluster may write and say to each other.
//
// The store commits one version for the cluster. A new cluster starts at Current. One that
// is being upgraded stays at Previous until an operator finishes the upgrade, and until then
// no server writes anything that the previous release cannot read. Rooms use the same numbers.
package version

const (
	// Previous is the version of the last release, which is the oldest that may run beside this build.
	// Data of any earlier version rises to it when it is opened.
	Previous = 6
	// Current is this build's version. It rises when an older build would misread something new.
	// Only the upgrade itself compares with it: a feature that did so would stop working during the next upgrade.
	Current = 7
)

// The version that brought each feature. Those up to Previous are always on, so only the code that reads stored data asks for them.
const (
	// PastPeople has a room remember those who have left, its past meetings and its admin calls.
	PastPeople = 3

	// SavedRooms adds saved settings and a policy's empty timeout, and forgets no command early.
	SavedRooms = 4
	// Resuming has the log say what a successor may resume, and forget that at a mute or a change of grants.
	Resuming = 4
	// SkippedIDs has a room skip the ids that the records before a break may have given out.
	SkippedIDs = 4

	// AbsentPeople keeps what decisions about hidden and absent people need.
	AbsentPeople = 5
	// ExpectedSize has a meeting's entries say how many people are announced, so that nothing refused reserves seats.
	ExpectedSize = 5
	// HandedSSRCs has every drain hand the spare SSRCs on.
	HandedSSRCs = 5
	// KeyDeadlines keeps a lapsed idempotency key until an entry drops it.
	KeyDeadlines = 5
	// Moves adds moves between rooms, and with them the showing and hiding of people.
	Moves = 5
	// RelayedFrom has the log keep where relays see a room's standard clients.
	RelayedFrom = 5
	// Reserve ends each batch's header with the fleet's reserve.
	Reserve = 5
	// Tallies has the log keep what the summaries of stays need.
	Tallies = 5
	// Timeline adds the timeline, in a room's state and with its saved settings.
	Timeline = 5

	// Invitations has a move's destination decide first. Until then a move is refused for a retry.
	Invitations = 6
	// Backups adds backups and restores, and the tombstones of deleted rooms.
	Backups = 6
	// CommandSkew has an admin command's entry say how far the shard's clock is from wall time, as a join's does.
	CommandSkew = 6
	// IssuerLead tells an app's clock that is ahead from a shard's that is behind.
	IssuerLead = 6

	// RenewedKeys lets a LiveKit client replace dropped keys within its call.
	RenewedKeys = 7
	// ScalableTracks lets one stream of VP9 carry all of a track's layers.
	ScalableTracks = 7
	// ConfirmedSequence lets a page name its transport-wide sequence when it confirms SSRCs in a ufrag.
	ConfirmedSequence = 7
	// RecordingEnds tells a meeting's people that one of its recordings has finished or failed.
	RecordingEnds = 7
	// TrackRuns lets a recording of tracks have runs in VP9 and AV1.
	TrackRuns = 7
	// Lapses has a recorder say when a stream was out, so that one can come back in a store outage.
	Lapses = 7
	// RestoreDates dates saved settings, deletions and readmissions, which a restore compares with its backup.
	RestoreDates = 7
	// RecorderClaim has a recorder's tokens say that they are one's, and of which version.
	RecorderClaim = 7
	// RunningTotals has tallies carry a session's whole count of bytes, and claims say when the last owner ran.
	RunningTotals = 7
	// ReservedBytes has an invitation hold space in the room's state.
	ReservedBytes = 7
	// Avatars has a room know programs that have no job.
	Avatars = 7
	// IDFloors lifts the webhook ids of a room that keeps its epoch into a new generation.
	IDFloors = 7
	// Withdrawals lets a session go on when the join that replaced it is given up.
	Withdrawals = 7
	// LostRemovals has a removal in a new era hold against a session that the era has lost.
	LostRemovals = 7
	// DoubtedSessions bills no session whose end the store may have lost.
	DoubtedSessions = 7
	// Recounts adds to a bill what passed while its session's end waited to commit.
	Recounts = 7
	// LateDoors has an owner that has missed a roll call pass its lock and removals on.
	LateDoors = 7
)
