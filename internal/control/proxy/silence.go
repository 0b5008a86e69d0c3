package proxy

import (
	"context"
	"net/http"
	"sync"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// This file ends the calls at a dead worker as soon as their actors run elsewhere. The transport's own pings take 6 s, as they must never be wrong.

// silenceStep is how often a worker with calls under way is asked for a sign of life, and how long it has for that.
const silenceStep = 400 * time.Millisecond

// A vigil has, by the addresses of their workers, the places at which calls are under way. The zero value is ready.
type vigil struct {
	mu     sync.Mutex
	places map[string]map[*v1.LocateResponse]bool
}

// watch looks after a call at an actor's place, until done is called.
func (s *Proxy) watch(at *v1.LocateResponse) (done func()) {
	v := &s.vigil
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.places == nil {
		v.places = map[string]map[*v1.LocateResponse]bool{}
	}
	if v.places[at.Address] == nil {
		v.places[at.Address] = map[*v1.LocateResponse]bool{}
		go s.watchWorker(at.Address)
	}
	v.places[at.Address][at] = true
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		delete(v.places[at.Address], at)
	}
}

// pick returns any place at an address. If there is none, it forgets the address and returns nil.
func (v *vigil) pick(address string) *v1.LocateResponse {
	v.mu.Lock()
	defer v.mu.Unlock()
	for at := range v.places[address] {
		return at
	}
	delete(v.places, address)
	return nil
}

func (s *Proxy) watchWorker(address string) {
	for range time.Tick(silenceStep) {
		at := s.vigil.pick(address)
		if at == nil {
			return
		}
		if !s.answers(address) && s.hasLeft(at) {
			s.config.HangUp(address)
		}
	}
}

func (s *Proxy) answers(address string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), silenceStep)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+rpc.HealthPath, nil)
	if err != nil {
		return false
	}
	res, err := s.config.Workers.Do(req)
	if err == nil {
		res.Body.Close()
	}
	return err == nil
}

// hasLeft reports whether an actor has gone on from a place. During a failover the leader answers at its end.
func (s *Proxy) hasLeft(at *v1.LocateResponse) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*silenceStep)
	defer cancel()
	now, err := s.config.Leader.Locate(ctx, &v1.LocateRequest{Id: at.Id, Pending: true})
	return err == nil && now.Epoch > at.Epoch && now.Address != at.Address
}
