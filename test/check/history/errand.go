package history

// An Errand is a short use of an actor of its own, whose right outcome is known beforehand.
type Errand struct {
	Span
	Kind ErrandKind
	// Wrong describes an outcome that nothing excuses, and Err the first step that failed openly.
	Wrong, Err string `json:",omitempty"`
	// Late describes the first step that took longer than promised.
	Late string `json:",omitempty"`
}

// An ErrandKind says what an errand does.
type ErrandKind string

// The kinds of errand.
const (
	// Resets has each side of a raw connection reset it while the other sends.
	Resets ErrandKind = "resets"
	// EarlyReply uploads to a server that answers before it reads.
	EarlyReply ErrandKind = "early-reply"
	// Downloads rests in the middle of a download while the actor moves, and again while it exits.
	Downloads ErrandKind = "downloads"
	// SlowReader rests in the middle of a command's input and output while the actor moves.
	SlowReader ErrandKind = "slow-reader"
	// RepeatedUpdate repeats an update after a later one.
	RepeatedUpdate ErrandKind = "repeated-update"
	// LateUpdate extends a lifetime at about its end.
	LateUpdate ErrandKind = "late-update"
	// Deletes reads and deletes files after a restore, and uses a fork from that time.
	Deletes ErrandKind = "deletes"
	// ForksForTasks saves and moves a large program that always has new children.
	ForksForTasks ErrandKind = "forks-for-tasks"
	// WatchesRemoved moves a program that watches a removed directory.
	WatchesRemoved ErrandKind = "watches-removed"
	// RepeatedNap repeats a suspension and a resumption, each after the other.
	RepeatedNap ErrandKind = "repeated-nap"
	// RevokedStreams revokes a token whose streams are open.
	RevokedStreams ErrandKind = "revoked-streams"
	// Quotas races a tenant's calls against its limits.
	Quotas ErrandKind = "quotas"
	// ForgedHeaders has a server claim one header of the gateway's, and disown another.
	ForgedHeaders ErrandKind = "forged-headers"
	// TemplatesPast asks for what a template held before it was shared.
	TemplatesPast ErrandKind = "templates-past"
	// Restarts restarts a program on its files.
	Restarts ErrandKind = "restarts"
	// RepeatedRestart repeats a restart that has been answered.
	RepeatedRestart ErrandKind = "repeated-restart"
	// RestartsFollowed and RollsBackFollowed do that to an actor whose follower has a later cut than the store, and then its worker fails.
	RestartsFollowed  ErrandKind = "restarts-followed"
	RollsBackFollowed ErrandKind = "rolls-back-followed"
	// ExitsUnheard has a program exit before the cut that it began from is committed.
	ExitsUnheard ErrandKind = "exits-unheard"
	// SavesFollowed forks, suspends or ends an actor whose follower has a later cut than the store, and then all workers lose their disks.
	SavesFollowed ErrandKind = "saves-followed"
	// LostCallers abandons two commands before a failover.
	LostCallers ErrandKind = "lost-callers"
	// Outgrows holds more memory than its worker has.
	Outgrows ErrandKind = "outgrows"
	// RefusesRecovery asks to write off store nodes that are away, RefusesBundle calls with a revoked bundle, and OutlivesZone times a zone's failover. They have no actor.
	RefusesRecovery ErrandKind = "refuses-recovery"
	RefusesBundle   ErrandKind = "refuses-bundle"
	OutlivesZone    ErrandKind = "outlives-zone"
	// Resizes changes the limit on memory, and moves the actor.
	Resizes ErrandKind = "resizes"
	// Exports exports an actor, removes it and imports it.
	Exports ErrandKind = "exports"
	// Audited looks in the feed for each request that it has made.
	Audited ErrandKind = "audited"
	// RereadsFeed compares the whole feed with its last reading. It has no actor.
	RereadsFeed ErrandKind = "rereads-feed"
	// LineOfForks replaces an actor by its fork. One line lasts for the whole run, while its ancestors' storage is collected.
	LineOfForks ErrandKind = "line-of-forks"
	// Crowds sets a greedy neighbour up.
	Crowds ErrandKind = "crowds"
	// Bystander uses all that a worker shares, beside a greedy neighbour.
	Bystander ErrandKind = "bystander"
	// StaysEmpty looks at a drained worker. It has no actor.
	StaysEmpty ErrandKind = "stays-empty"
)
