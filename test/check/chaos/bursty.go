package chaos

// burstyWeights replaces the stories' own in a plan for bursty actors.
var burstyWeights = map[string]int{
	"hot-owner-fails": 4, "hot-owner-restarts": 4, "hot-heir-restarts": 2, "hot-follower-fails": 3, "hot-follower-stays-away": 1, "hot-instance-ends": 2, "hot-follower-drains": 2,
	"hot-both-fail": 4, "hot-leader-fails": 3, "hot-store-fails": 3, "hot-store-fails-first": 3, "hot-long-outage": 2, "hot-early-outage": 1, "hot-in-call": 4, "hot-spoilt-cut": 1,
	"hot-saved-and-both-lost": 6, "hot-ended-and-all-lost": 2, "hot-restart": 1, "hot-rollback": 1,
	"hot-unheard": 2, "hot-unheard-owner-returns": 2, "hot-unheard-too-long": 1, "hot-unheard-successor-fails": 5, "hot-unheard-successor-restarts": 4,
	"hot-unheard-store-fails": 3, "hot-unheard-leader-fails": 2, "hot-unheard-in-call": 3, "hot-unheard-exit": 2,
	"death": 2, "death-in-commit": 2, "death-in-restore": 2, "death-in-drain": 1, "false-alarm": 2, "near-lease": 2, "only-outside": 1,
	"lost-replies": 2, "restart": 3, "planned-restart": 3, "fault-in-move": 2, "target-fails": 1,
	"store-fault": 8, "store-restart": 3, "controller-fault": 8, "controller-restart": 3,
	"restart-in-outage": 1, "double-outage": 1, "power-cut": 1,
}
