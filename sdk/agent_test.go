package sdk

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/node/network/networktest"
)

const transcript = `1. run_tests: FAILED (failures=3)
2. read_file: return max(values) + min(values)
3. edit_file: edited
4. run_tests: FAILED (failures=2)
5. edit_file: edited
6. run_tests: FAILED (failures=1)
7. edit_file: edited
8. run_tests: OK
All tests pass. It took 8 steps.
`

// A gate holds the agents at one step of their work.
type gate struct {
	step     int
	arrivals chan string
	open     chan struct{}
}

// serveModel puts the example's model outside the cluster, behind the gates. A path begins with the agent's name.
func serveModel(t *testing.T, u *user, gates ...gate) {
	model := exec.CommandContext(t.Context(), "python3", "-B", "../examples/agent/app/model.py")
	_, err := model.StdinPipe() // It serves until this is closed.
	check(t, err)
	stdout, err := model.StdoutPipe()
	check(t, err)
	check(t, model.Start())
	t.Cleanup(func() { _ = model.Wait() })
	line, err := bufio.NewReader(stdout).ReadString('\n')
	check(t, err)
	address, err := url.Parse(strings.TrimSpace(line))
	check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	var arrived sync.Map
	go http.Serve(networktest.Listen(t, u.World.Outside, ":8000"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // It ends with the test.
		body, _ := io.ReadAll(r.Body)
		var chat struct{ Messages []any }
		_ = json.Unmarshal(body, &chat) // The model refuses the same.
		for _, g := range gates {
			if len(chat.Messages) == 1+2*g.step {
				if _, again := arrived.LoadOrStore(fmt.Sprint(g.step, r.URL.Path), true); !again {
					g.arrivals <- r.URL.Path
				}
				<-g.open
			}
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	}))
}

func TestTheAgentFinishesThroughADrainAndADeath(t *testing.T) {
	t.Parallel()
	drivers := [][]string{{"./run.sh"}, {"python3", "run.py"}, {"node", "run.mjs"}, {"./run-go"}}
	u := newUser(t, "--workers=2")
	drain, death := gate{3, make(chan string, len(drivers)), make(chan struct{})}, gate{6, make(chan string, len(drivers)), make(chan struct{})}
	serveModel(t, u, drain, death)
	u.Run("node", "drain", "worker-2")

	group, ctx := errgroup.WithContext(t.Context())
	for i, driver := range drivers {
		group.Go(func() error {
			out, err := u.run(ctx, append([]string{fmt.Sprint("MODEL_URL=http://model.test:8000/", i)}, driver...)...)
			if err == nil && out != transcript {
				err = fmt.Errorf("%s printed:\n%s", driver, out)
			}
			return err
		})
	}
	at := func(g gate, worker string, fault ...string) {
		defer close(g.open)
		for range drivers {
			select {
			case <-g.arrivals:
			case <-ctx.Done():
				t.Fatal(group.Wait())
			}
		}
		if all := u.Run("ls"); strings.Count(all, worker) != len(drivers) {
			t.Fatalf("not all are on %s:\n%s", worker, all)
		}
		u.Run("node", "uncordon", "worker-1", "worker-2")
		u.Run(append(fault, worker)...)
	}
	at(drain, "worker-1", "node", "drain")
	at(death, "worker-2", "fault", "kill")
	check(t, group.Wait())
}
