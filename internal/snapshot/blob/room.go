package blob

import (
	"context"
	"sync"
	"time"
)

// RoomHeader is how a node of Stet's own store tells clients the [Room] of its fullest node, as a number.
const RoomHeader = "Stet-Room"

// A Room says how full a store is.
type Room int

// The degrees of fullness. Another maker's store has ample room until it refuses a write.
const (
	Ample  Room = iota
	Short       // unnamed history gives way
	Scarce      // and new actors are refused
)

const (
	// roomFresh is for how long an answer's word on the room holds.
	roomFresh = 3 * time.Second
	// fullFor is for how long a store that has refused a write counts as scarce of room.
	fullFor = 15 * time.Second
)

// roomNews is the last that a store has said of its room.
type roomNews struct {
	mu          sync.Mutex
	room        Room
	heard, full time.Time
}

func (n *roomNews) hear(room Room) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room, n.heard = room, time.Now()
}

func (n *roomNews) refused() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.full = time.Now()
}

// due reports whether the caller should ask the store. It says so to one caller at a time.
func (n *roomNews) due() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.heard) < roomFresh {
		return false
	}
	n.heard = time.Now()
	return true
}

func (n *roomNews) get() Room {
	n.mu.Lock()
	defer n.mu.Unlock()
	if time.Since(n.full) < fullFor {
		return Scarce
	}
	return n.room
}

func (b *bucket) Room(ctx context.Context) Room {
	if ctx.Err() == nil && b.groups() > 0 && b.room.due() {
		ctx, cancel := context.WithTimeout(ctx, attemptTime)
		defer cancel()
		_, _, _ = b.Get(ctx, absentKey()) // Any answer tells.
	}
	return b.room.get()
}
