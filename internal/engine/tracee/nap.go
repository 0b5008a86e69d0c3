package tracee

import "time"

type nap struct{}

func observeNaps([]int) map[int]nap { return nil }

func (nap) length(Status) time.Duration { return 0 }
