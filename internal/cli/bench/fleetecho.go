package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// echoEvery is the rest between two numbers on an agent's connection.
	echoEvery = 2 * time.Second
	// echoTimeout is how long a last number may take once the measurement is over.
	echoTimeout = 30 * time.Second
)

// ErrWrongEcho means that a connection has returned other bytes than it was sent.
var ErrWrongEcho = errors.New("wrong echo")

// An echo is how one connection has fared.
type echo struct {
	longest time.Duration
	err     error
}

// An echoLog is the connections of some agents. Its map may be read after stop.
type echoLog struct {
	stop func()
	of   map[*fleetAgent]*echo
}

// openEchoes keeps one connection to each agent in use, through the gateway. The caller must stop the result, also after an error.
func openEchoes(ctx context.Context, agents []*fleetAgent) (*echoLog, error) {
	using, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	log := &echoLog{stop: func() { cancel(); wg.Wait() }, of: map[*fleetAgent]*echo{}}
	for _, a := range agents {
		log.of[a] = &echo{}
	}
	return log, each(agents, fleetWidth, func(a *fleetAgent) error {
		conn, err := a.openEcho(ctx)
		if err != nil {
			return fmt.Errorf("connect to %s: %w", a.Name, err)
		}
		wg.Go(func() { log.of[a].err = log.of[a].use(using, conn) })
		return nil
	})
}

func (a *Agent) openEcho(ctx context.Context) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.url+"/echo", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", "echo")
	response, err := a.web.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // The outer error holds the URL's secret.
	}
	if conn, upgraded := response.Body.(io.ReadWriteCloser); upgraded {
		return conn, nil
	}
	return nil, errors.Join(errors.New(response.Status), response.Body.Close())
}

// use sends one number after another until ctx ends, and fails unless each comes back once. It closes the connection.
func (e *echo) use(ctx context.Context, conn io.ReadWriteCloser) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(echoTimeout, func() { conn.Close() }) })()
	for n, wait := uint64(1), rand.N(echoEvery); timers.Sleep(ctx, wait) == nil; n, wait = n+1, echoEvery {
		began := time.Now()
		if err := binary.Write(conn, binary.BigEndian, n); err != nil {
			return err
		}
		var got uint64
		err := binary.Read(conn, binary.BigEndian, &got)
		if e.longest = max(e.longest, time.Since(began)); err != nil {
			return err
		}
		if got != n {
			return fmt.Errorf("%w: %d came back as %d", ErrWrongEcho, n, got)
		}
	}
	return nil
}
