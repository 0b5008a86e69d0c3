package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store"
)

// This file measures a store with nothing but packs: their throughput, what outlives a fault, and the repair of a node.

var (
	kept       = pflag.Int("keep", 8, "packs: how many each client keeps, deleting older ones; 0 keeps all")
	packsEach  = pflag.Int("count", 0, "packs: how many each client puts at most, if not 0")
	ledgerPath = pflag.String("record", "", "packs: the `file` to which each acknowledged put is added, for verify; it needs --keep 0; deaths: the file of failovers")
)

// A storeRig reaches the founders of a store.
type storeRig struct {
	blob.Store
	peers map[string]string
	admin *store.Admin
	web   *http.Client
}

func openStore(dir string) (*storeRig, error) {
	cluster, err := config.OpenCluster(dir)
	if err != nil {
		return nil, err
	}
	bundle, err := cluster.Issue(pki.Controller, "fleet", "localhost")
	if err != nil {
		return nil, err
	}
	id, err := pki.Parse([]byte(bundle.Identity))
	if err != nil {
		return nil, err
	}
	conf := id.ClientTLS(pki.Store)
	s := &storeRig{peers: cluster.Shared.StorePeers, admin: store.NewAdmin(conf), web: &http.Client{Transport: &http.Transport{TLSClientConfig: conf}, Timeout: 2 * time.Second}}
	s.Store, err = blob.NewS3(cluster.Shared.S3())
	return s, err
}

// onStore runs a verb whose first argument is a STET_DIR.
func onStore(ctx context.Context, verb, dir string, args []string) error {
	s, err := openStore(dir)
	switch {
	case err != nil:
		return err
	case verb == "packs" && len(args) == 0 && *packKiB > 0 && (*ledgerPath == "" || *kept == 0):
		return s.putPacks(ctx)
	case verb == "verify" && len(args) == 1:
		return s.verifyRecord(ctx, args[0])
	case verb == "ready" && len(args) == 0:
		return s.awaitReady(ctx)
	case verb == "repair" && len(args) == 1:
		return s.repair(ctx, args[0])
	}
	return errUsage
}

// fillPack gives p the bytes that belong to a key. They do not compress, and no two keys share any.
func fillPack(p []byte, key string) {
	seed := sha256.Sum256([]byte(key))
	block, _ := aes.NewCipher(seed[:16]) // The length is right.
	clear(p)
	cipher.NewCTR(block, seed[16:]).XORKeyStream(p, p)
}

// cpuSeconds returns the processor time of this process, and of the nodes that answer.
func (s *storeRig) cpuSeconds() (own, nodes float64) {
	var sum atomic.Int64
	var asks sync.WaitGroup
	for _, addr := range s.peers {
		asks.Go(func() {
			resp, err := s.web.Get("https://" + addr + "/metrics") //nolint:noctx // The client has a timeout.
			if err != nil {
				return
			}
			defer resp.Body.Close()
			text, _ := io.ReadAll(resp.Body)
			_, rest, _ := strings.Cut(string(text), "\nprocess_cpu_seconds_total ")
			var seconds float64
			if _, err := fmt.Sscan(rest, &seconds); err == nil {
				sum.Add(int64(seconds * 1e9))
			}
		})
	}
	asks.Wait()
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use) // The arguments are valid.
	return float64(use.Utime.Nano()+use.Stime.Nano()) / 1e9, float64(sum.Load()) / 1e9
}

// A timing is what some calls took. Goroutines may share it.
type timing struct {
	mu     sync.Mutex
	took   []time.Duration
	failed int
}

func (t *timing) time(call func() error) error {
	began := time.Now()
	err := call()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.took = append(t.took, time.Since(began)); err != nil {
		t.failed++
	}
	return err
}

func (t *timing) String() string {
	n := len(t.took)
	if n == 0 {
		return "no calls"
	}
	slices.Sort(t.took)
	return fmt.Sprintf("p50 %d ms, p99 %d ms, longest %d ms, %d of %d failed", t.took[n/2].Milliseconds(), t.took[n*99/100].Milliseconds(), t.took[n-1].Milliseconds(), t.failed, n)
}

// putPacks prints the rate at which the store takes packs. Unless it records them, it then checks and deletes those that are left.
func (s *storeRig) putPacks(ctx context.Context) error {
	record, err := os.OpenFile(cmp.Or(*ledgerPath, os.DevNull), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer record.Close()
	if *ledgerPath == "" { // The first seconds go to connections, and to learning the nodes.
		for _, key := range s.putFor(ctx, 2*time.Second, &timing{}, io.Discard) {
			s.drop(ctx, key)
		}
	}
	var puts timing
	ownBefore, nodesBefore := s.cpuSeconds()
	began := time.Now()
	left := s.putFor(ctx, *period, &puts, record)
	took, gb := time.Since(began), float64((len(puts.took)-puts.failed)**packKiB<<10)/1e9
	own, nodes := s.cpuSeconds()
	fmt.Printf("%.0f MB/s for %.1f s, %v; the store took %.2f cores, or %.2f s for each of these GB, and this client %.2f\n",
		gb*1e3/took.Seconds(), took.Seconds(), &puts, (nodes-nodesBefore)/took.Seconds(), (nodes-nodesBefore)/gb, (own-ownBefore)/gb)
	if *ledgerPath != "" {
		return nil
	}
	return s.verify(ctx, left, true)
}

// putFor returns the keys that were acknowledged and not deleted. Each ends with its size.
func (s *storeRig) putFor(ctx context.Context, period time.Duration, puts *timing, record io.Writer) []string {
	left, began := make([][]string, *clients), time.Now()
	var writers sync.WaitGroup
	for i := range left {
		writers.Go(func() {
			p := make([]byte, *packKiB<<10)
			for n := 0; time.Since(began) < period && (*packsEach == 0 || n < *packsEach); n++ {
				if *rate > 0 {
					time.Sleep(time.Duration(float64(n*len(left)+i)/(*rate)*1e9) - time.Since(began))
				}
				key := fmt.Sprint("packs/", rand.Text(), "/", len(p))
				fillPack(p, key)
				put := func(ctx context.Context) error {
					_, err := s.Put(ctx, key, p, blob.Condition{})
					return err
				}
				if puts.time(func() error { return blob.Retry(blob.Immutable(ctx), len(p), put) }) != nil {
					continue
				}
				fmt.Fprintln(record, key)
				if left[i] = append(left[i], key); *kept > 0 && len(left[i]) > *kept {
					s.drop(ctx, left[i][0])
					left[i] = left[i][1:]
				}
			}
		})
	}
	writers.Wait()
	return slices.Concat(left...)
}

// drop deletes a pack as a writer's collection does.
func (s *storeRig) drop(ctx context.Context, key string) {
	err := blob.Retry(ctx, 0, func(ctx context.Context) error {
		_, err := s.Commit(ctx, blob.Commit{Drop: []string{key}})
		return err
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
	}
}

func (s *storeRig) verifyRecord(ctx context.Context, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return s.verify(ctx, strings.Fields(string(text)), false)
}

// verify fails unless there are packs, and each has its bytes.
func (s *storeRig) verify(ctx context.Context, keys []string, thenDrop bool) error {
	var next, read, bad atomic.Int64
	var readers sync.WaitGroup
	began := time.Now()
	for range *clients {
		readers.Go(func() {
			var got, want []byte
			for i := next.Add(1); i <= int64(len(keys)); i = next.Add(1) {
				key := keys[i-1]
				if size, _ := strconv.Atoi(path.Base(key)); size != len(got) {
					got, want = make([]byte, size), make([]byte, size)
				}
				fillPack(want, key)
				err := blob.Retry(blob.Immutable(ctx), len(got), func(ctx context.Context) error { return s.ReadAt(ctx, key, got, 0) })
				if read.Add(int64(len(got))); err != nil || len(got) == 0 || !bytes.Equal(got, want) {
					bad.Add(1)
					fmt.Fprintln(os.Stderr, "fleet:", key, cmp.Or(err, errors.New("has wrong bytes")))
				} else if thenDrop {
					s.drop(ctx, key)
				}
			}
		})
	}
	readers.Wait()
	if bad.Load() > 0 || len(keys) == 0 {
		return fmt.Errorf("%d of %d packs are lost, wrong or unreadable", bad.Load(), len(keys))
	}
	fmt.Printf("all %d packs are right, read at %.0f MB/s\n", len(keys), float64(read.Load())/1e6/time.Since(began).Seconds())
	return nil
}

// awaitReady returns once all nodes are ready at once, and know no others.
func (s *storeRig) awaitReady(ctx context.Context) error {
	for began, told := time.Now(), time.Now(); ; time.Sleep(250 * time.Millisecond) {
		var asks errgroup.Group
		for name, addr := range s.peers {
			asks.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
				defer cancel()
				status, err := s.admin.Status(ctx, addr)
				if err == nil && (status.State != store.Ready || len(status.Members) != len(s.peers)) {
					err = fmt.Errorf("%s is %s, with %d members: %s", name, status.State, len(status.Members), status.Reason)
				}
				return err
			})
		}
		err := asks.Wait()
		if err == nil || time.Since(began) > 5*time.Minute {
			return err
		} else if time.Since(told) > 10*time.Second {
			fmt.Fprintln(os.Stderr, "fleet: waiting:", err)
			told = time.Now()
		}
	}
}

// repair removes a node, and prints the time until the others have all its data, and the latency of commits before and meanwhile.
func (s *storeRig) repair(ctx context.Context, name string) error {
	delete(s.peers, name)
	before, _ := s.swapDuring(ctx, func() error { return timers.Sleep(ctx, 3*time.Second) })
	began := time.Now()
	meanwhile, err := s.swapDuring(ctx, func() error {
		if err := s.admin.Remove(ctx, slices.Sorted(maps.Values(s.peers))[0], name); err != nil {
			return err
		}
		return s.awaitReady(ctx)
	})
	if err == nil {
		fmt.Printf("repaired in %.1f s; commits before: %v; meanwhile: %v\n", time.Since(began).Seconds(), before, meanwhile)
	}
	return err
}

// swapDuring times commits of heads in all groups, about 200 a second, while some work goes on.
func (s *storeRig) swapDuring(ctx context.Context, work func() error) (*timing, error) {
	var swaps timing
	var swappers sync.WaitGroup
	defer swappers.Wait()
	working, stop := context.WithCancel(ctx)
	defer stop()
	for i := range 4 {
		swappers.Go(func() {
			for n := i; timers.Sleep(working, 20*time.Millisecond) == nil; n += 4 {
				_ = swaps.time(func() error { // It counts the failures.
					_, err := s.Commit(ctx, blob.Commit{Key: fmt.Sprint("swaps/", n%1024), Data: []byte(rand.Text())})
					return err
				})
			}
		})
	}
	return &swaps, work()
}
