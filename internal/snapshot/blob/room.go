package blob

import (
	"context"
	"strconv"
	"sync"
	"time"
)

// RoomHeader is how a node of Stet's own store tells clients the [Room] of its fullest node, as a number.
const RoomHeader = "Stet-Room"

// FreeHeader is how it tells them how many more bytes of large objects the store takes.
const FreeHeader = "Stet-Free"

// LeaveHeader is how a client tells it a [Condition]'s Leave.
const LeaveHeader = "Stet-Leave"

// Unbounded is the free room of a store that does not tell.
const Unbounded = 1 << 60

// A Room says how full a store is.
type Room int

// The degrees of fullness. Another maker's store has ample room until it refuses a write, unless it is [Metered].
const (
	Ample  Room = iota
	Short       // unnamed history gives way
	Scarce      // and new actors are refused
)

// RoomAt returns the degree for the share of a store that is in use.
func RoomAt(share float64) Room {
	switch {
	case share >= 0.85:
		return Scarce
	case share >= 0.75:
		return Short
	}
	return Ample
}

const (
	// roomFresh is for how long an answer's word on the room holds.
	roomFresh = 3 * time.Second
	// freeWait bounds what asking for the free room adds to an upload.
	freeWait = 500 * time.Millisecond
	// fullFor is for how long a store that has refused a write counts as scarce of room.
	fullFor = 15 * time.Second
)

// roomNews is the last that a store has said of its room.
type roomNews struct {
	mu          sync.Mutex
	room        Room
	heard, full time.Time
	// free is nil unless the last answer has told of it. That came, or was last asked for, at freeAt.
	free   *int64
	freeAt time.Time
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
		b.askRoom(ctx, attemptTime)
	}
	return b.room.get()
}

func (n *roomNews) hearFree(header string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.free, n.freeAt = nil, time.Now()
	if free, err := strconv.ParseInt(header, 10, 64); err == nil {
		n.free = &free
	}
}

// freeRoom returns the last news, and whether the caller should ask because that is not from within a time.
func (n *roomNews) freeRoom(within time.Duration) (free int64, due bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if due = time.Since(n.freeAt) > within; due {
		n.freeAt = time.Now()
	}
	if n.free == nil {
		return Unbounded, due
	}
	return *n.free, due
}

func (b *bucket) Free(ctx context.Context, within time.Duration) int64 {
	free, due := b.room.freeRoom(within)
	if due && b.groups() > 0 {
		b.askRoom(ctx, freeWait)
		free, _ = b.room.freeRoom(Unbounded)
	}
	return free
}

func (b *bucket) askRoom(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	_, _, _ = b.Get(ctx, absentKey()) // Any answer tells.
}
