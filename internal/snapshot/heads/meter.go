package heads

// A Use is what an actor has used over some time.
type Use struct {
	CPUMillis int64 `json:"cpu_ms,omitempty"`
	RanMillis int64 `json:"ran_ms,omitempty"`
	// MemoryMiBMillis adds up the memory that it has held, without caches, over that time.
	MemoryMiBMillis int64 `json:"mib_ms,omitempty"`
	// Sent and Received are bytes of its network, and Stored those that saving it has sent the store.
	Sent     int64 `json:"sent,omitempty"`
	Received int64 `json:"received,omitempty"`
	Stored   int64 `json:"stored,omitempty"`
	// RelaySent and RelayReceived are those that pass no link: of its published ports, and of connections that a restore has brought.
	RelaySent     int64 `json:"relay_sent,omitempty"`
	RelayReceived int64 `json:"relay_received,omitempty"`
}

func (u Use) each(v Use, f func(a, b int64) int64) Use {
	return Use{
		f(u.CPUMillis, v.CPUMillis), f(u.RanMillis, v.RanMillis), f(u.MemoryMiBMillis, v.MemoryMiBMillis),
		f(u.Sent, v.Sent), f(u.Received, v.Received), f(u.Stored, v.Stored), f(u.RelaySent, v.RelaySent), f(u.RelayReceived, v.RelayReceived),
	}
}

// Plus adds each counter.
func (u Use) Plus(v Use) Use { return u.each(v, func(a, b int64) int64 { return a + b }) }

// Minus subtracts each counter.
func (u Use) Minus(v Use) Use { return u.each(v, func(a, b int64) int64 { return a - b }) }

// Max takes the higher of each counter.
func (u Use) Max(v Use) Use { return u.each(v, func(a, b int64) int64 { return max(a, b) }) }

// A Meter is what the instance of one epoch has used, and what the earlier ones had by their last commits.
type Meter struct {
	Epoch   uint64 `json:"epoch"`
	Earlier Use    `json:"earlier,omitzero"`
	Own     Use    `json:"own,omitzero"`
}

// Total is the use of all instances.
func (m Meter) Total() Use { return m.Earlier.Plus(m.Own) }

// For returns the meter with which the instance of an epoch counts on from m.
func (m Meter) For(epoch uint64) Meter {
	if m.Epoch == epoch {
		return m
	}
	return Meter{Epoch: epoch, Earlier: m.Total()}
}
