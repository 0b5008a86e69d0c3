package blob

import (
	"fmt"
	"net/http"
	"sync/atomic"
)

// StoreHeader is how a node of Stet's own store says which store it is of, and how a client says which it means.
// A node refuses a request for another.
const StoreHeader = "Stet-Store"

// An identity is the store that answered first. Any other at the same addresses was founded by mistake,
// and would deny every head.
type identity struct{ known atomic.Pointer[string] }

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
		return fmt.Errorf("store %s answers in place of store %s: start its nodes on their earlier disks", store, known)
	}
	return nil
}
