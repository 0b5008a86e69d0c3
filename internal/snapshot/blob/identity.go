package blob

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

// StoreHeader is how a node of Stet's own store says which store it is of, and how a client says which it means.
// A node refuses a request for another.
const StoreHeader = "Stet-Store"

// An identity is the store that answered first. Any other at the same addresses was founded by mistake,
// and would deny every head.
type identity struct {
	known atomic.Pointer[string]
	// The file holds the cluster and the store. That of another cluster is left over from an earlier use of its directory.
	file, cluster string
	unsaved       atomic.Bool
	saving        rate.Sometimes
}

func (b *bucket) ID() string {
	if known := b.identity.known.Load(); known != nil {
		return *known
	}
	return ""
}

// load learns what an earlier run knew. Without that, the first answer decides.
func (i *identity) load(cfg Config) {
	i.file, i.cluster = cfg.IDFile, strconv.FormatUint(xxhash.Sum64String(cfg.CA), 16)
	i.saving.Interval = 10 * time.Second
	text, _ := os.ReadFile(i.file)
	if words := strings.Fields(string(text)); len(words) == 2 && words[0] == i.cluster {
		i.known.Store(&words[1])
	} else {
		i.unsaved.Store(i.file != "")
	}
}

// save fails no request, and is tried again at a later one.
func (i *identity) save() {
	if f, err := os.CreateTemp(filepath.Dir(i.file), filepath.Base(i.file)); err == nil {
		defer os.Remove(f.Name())
		_, err = fmt.Fprintln(f, i.cluster, *i.known.Load())
		i.unsaved.Store(errors.Join(err, f.Sync(), f.Close()) != nil || os.Rename(f.Name(), i.file) != nil)
	}
}

// exchange makes a request of the known store, and fails if another answers.
func (i *identity) exchange(req *http.Request, do func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if known := i.known.Load(); known != nil {
		req.Header.Set(StoreHeader, *known)
	}
	resp, err := do(req)
	if err != nil {
		return nil, err
	}
	if err := i.check(resp.Header.Get(StoreHeader)); err != nil {
		resp.Body.Close()
		return nil, fmt.Errorf("%s: %w", req.URL.Host, err)
	}
	return resp, nil
}

func (i *identity) check(store string) error {
	if store == "" {
		return nil
	}
	i.known.CompareAndSwap(nil, &store)
	if known := *i.known.Load(); known != store {
		remedy := "restart this process"
		if i.file != "" {
			remedy = "remove " + i.file + " and " + remedy
		}
		return fmt.Errorf("store %s answers in place of store %s: start its nodes on their earlier disks, or if that store is gone for good, %s", store, known, remedy)
	}
	if i.unsaved.Load() {
		i.saving.Do(i.save)
	}
	return nil
}
