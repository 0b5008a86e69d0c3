package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/stet-run/stet/client"
)

// This file serves drivers that start agents and fail nodes on a schedule of their own.

// Through has the agent's requests made by another client, such as one that chooses among gateways.
func (a *Agent) Through(web *http.Client) { a.web = web }

// Echo keeps one connection to a C agent in use, and closes it in good order once ctx has ended.
// It returns the longest wait for an echo.
func (a *Agent) Echo(ctx context.Context) (longest time.Duration, err error) {
	conn, err := a.openEcho(context.WithoutCancel(ctx))
	if err != nil {
		return 0, err
	}
	var e echo
	err = e.use(ctx, conn)
	return e.longest, err
}

// Outlive has kill end a worker after a prelude, and measures what each of the agents that it then has loses.
// Other nodes may be dead, so [Failover.Noticed] is not measured.
func Outlive(ctx context.Context, c *client.Client, agents []*Agent, worker string, kill func(context.Context) error) ([]Failover, error) {
	var record failoverLog
	doomed, err := (&trial{Bench: &Bench{Client: c, Record: &record}, tally: new(tally), agents: agents}).on(ctx, worker)
	if err == nil {
		doomed.othersDead = true
		err = doomed.measureDeath(ctx, time.Now().Add(prelude), kill)
	}
	return record.failovers, err
}

// A failoverLog takes the lines of [Bench.Record].
type failoverLog struct{ failovers []Failover }

func (l *failoverLog) Write(line []byte) (int, error) {
	var f Failover
	err := json.Unmarshal(line, &f)
	l.failovers = append(l.failovers, f)
	return len(line), err
}

// LostWithRepeat returns the seconds lost if a reply that was first asked for before the death had to be asked for again.
func (f Failover) LostWithRepeat(first, again time.Time) float64 {
	v := victim{age: time.Duration(f.Age * float64(time.Second)), back: time.Duration(f.Back * float64(time.Second)), repetition: repetition{first, again}}
	return v.lost(f.Died).Seconds()
}
