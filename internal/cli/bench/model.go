package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/world"
)

// A reply takes 30 s at about 7.5 kB/s.
const (
	replyPieces, pieceSize, pieceStep = 600, 375, 50 * time.Millisecond
	modelPort                         = 8000
)

// reader runs beside an agent. It asks for one reply after another, and again for any that breaks off.
// A piece that begins with "." ends a reply, and one with "!" the reader.
const reader = `
exec 4>"/tmp/$0" && flock -n 4 || exit
turn=0
while :; do
  if exec 3<>"/dev/tcp/$1"; then
    echo "$0 $turn" >&3
    while read -r -N "$2" -u 3 piece; do
      case $piece in
        .*) turn=$((turn + 1)); break ;;
        !*) exit ;;
      esac
    done
  else
    sleep 0.1
  fi
done`

// A Model stands in for the service from which busy agents read replies. Goroutines may share it.
type Model struct {
	*world.World
	listener net.Listener

	mu sync.Mutex
	// talks has those that should go on, by id.
	talks map[string]*talk
}

// A talk is one reader's requests. Model.mu guards it.
type talk struct {
	requests []request
	// hurried says that the reply under way should end now.
	hurried bool
}

type request struct {
	turn int
	at   time.Time
}

// NewModel starts one in a world of its own, from whose Host a cluster's connections must leave.
func NewModel() (_ *Model, err error) {
	m := &Model{talks: map[string]*talk{}}
	if m.World, err = world.New(); err != nil {
		return nil, err
	}
	err = network.Enter(m.Outside, func() (err error) {
		m.listener, err = net.Listen("tcp", netip.AddrPortFrom(world.Public, modelPort).String())
		return err
	})
	if err != nil {
		m.World.Close()
		return nil, err
	}
	go func() {
		for conn, err := m.listener.Accept(); err == nil; conn, err = m.listener.Accept() {
			go m.reply(conn)
		}
	}()
	return m, nil
}

// Close stops it.
func (m *Model) Close() {
	m.listener.Close()
	m.World.Close()
}

func (m *Model) reply(conn net.Conn) {
	defer conn.Close()
	var id string
	var turn int
	if _, err := fmt.Fscanln(conn, &id, &turn); err != nil {
		return
	}
	pieces := replyPieces
	m.mu.Lock()
	if t := m.talks[id]; t != nil {
		if t.hurried || t.requests == nil { // So the next death finds each agent at another point of its reply.
			pieces = 1 + mathrand.N(pieces)
		}
		t.requests, t.hurried = append(t.requests, request{turn, time.Now()}), false
	}
	m.mu.Unlock()
	for n, last := 1, false; !last; n++ {
		piece := make([]byte, pieceSize)
		for i := range piece {
			piece[i] = 'a' + mathrand.N[byte](26)
		}
		m.mu.Lock()
		if t := m.talks[id]; t == nil {
			piece[0], last = '!', true
		} else if t.hurried || n == pieces {
			piece[0], last = '.', true
		}
		m.mu.Unlock()
		if _, err := conn.Write(piece); err != nil {
			return
		}
		time.Sleep(pieceStep)
	}
}

// converse gives an agent a reader while it is busy. A nil Model gives none.
func (m *Model) converse(ctx context.Context, c *client.Client, a *Agent, busy bool) error {
	if m == nil || busy == (a.talk != "") {
		return nil
	}
	m.mu.Lock()
	delete(m.talks, a.talk)
	if a.talk = ""; busy {
		a.talk = rand.Text()
		m.talks[a.talk] = &talk{}
	}
	m.mu.Unlock()
	if !busy {
		return nil
	}
	return a.startReader(ctx, c)
}

// talk has the busy agents read replies, or has all stop that.
func (t *trial) talk(ctx context.Context, on bool) error {
	t.talking = on
	return t.each(ctx, 8, func(ctx context.Context, _ int, a *Agent) error {
		return t.Model.converse(ctx, t.Client, a, on && (a.Pace == Typical || a.Pace == Hot))
	})
}

// startReader does nothing if the talk has one.
func (a *Agent) startReader(ctx context.Context, c *client.Client) error {
	code, err := c.Exec(ctx, client.Exec{Actor: a.Name, Args: []string{
		"sh", "-c", `setsid -f bash -c "$@" </dev/null >/dev/null 2>&1`, "sh", reader, a.talk, fmt.Sprint(world.Public, "/", modelPort), fmt.Sprint(pieceSize),
	}})
	if err == nil && code != 0 {
		err = fmt.Errorf("the reader of %s did not start: are bash and util-linux installed?", a.Name)
	}
	return err
}

// A repetition is a reply that had to be asked for again. The zero value is none.
type repetition struct{ first, again time.Time }

// repeated returns the first reply that an agent has asked for again since a death.
// It ends the reply under way, as only the next request shows whether that one has arrived.
func (m *Model) repeated(ctx context.Context, c *client.Client, a *Agent, died time.Time) (repetition, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, promised, fmt.Errorf("%s has asked the model nothing for %v", a.Name, promised))
	defer cancel()
	if err := a.startReader(ctx, c); err != nil { // The failover may have taken its start back.
		return repetition{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.talks[a.talk]
	for t.hurried = true; t.hurried; {
		m.mu.Unlock()
		err := timers.Sleep(ctx, pieceStep)
		if m.mu.Lock(); err != nil {
			return repetition{}, context.Cause(ctx)
		}
	}
	return t.repeatedSince(died), nil
}

func (t *talk) repeatedSince(died time.Time) repetition {
	asked := map[int]time.Time{}
	for _, r := range t.requests {
		if first, again := asked[r.turn]; again && r.at.After(died) {
			return repetition{first, r.at}
		}
		asked[r.turn] = r.at
	}
	return repetition{}
}

// lost returns what a death has cost: from the restored cut or the request that was repeated, until the agent worked and had asked again.
func (v *victim) lost(died time.Time) time.Duration {
	if v.repetition == (repetition{}) {
		return v.age + v.back
	}
	return max(v.age, died.Sub(v.first)) + max(v.back, v.again.Sub(died))
}
