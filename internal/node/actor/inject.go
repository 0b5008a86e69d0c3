package actor

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// injectFile has the injectedHosts of an instance that has been given others than those in its record.
const injectFile = "inject.json"

// injectedHosts is all that a worker needs of an actor's rules to inject. The egress node has the rest from the leader.
type injectedHosts struct {
	Hosts     []string `json:"hosts"`
	Authority string   `json:"authority"`
}

func injectedHostsOf(a spec.Actor) injectedHosts {
	h := injectedHosts{Authority: a.Authority}
	for _, rule := range a.Injections() {
		h.Hosts = append(h.Hosts, rule.Host)
	}
	return h
}

func (h injectedHosts) equal(other injectedHosts) bool {
	return h.Authority == other.Authority && slices.Equal(h.Hosts, other.Hosts)
}

// An injection is an instance's present injectedHosts, and its trust in their authority.
type injection struct {
	// given is nil while they are the record's.
	given atomic.Pointer[injectedHosts]

	mu sync.Mutex // Guards the rest, and is held while the actor's files are changed.
	// trusted is the authority that has been added to the bundle at that path.
	trusted, bundle string
}

func (in *parts) injectedHosts() injectedHosts {
	if given := in.injection.given.Load(); given != nil {
		return *given
	}
	return injectedHostsOf(in.record.Spec)
}

// injectAsBefore is like restrictAsBefore. Only a generation from before the rules lacks their authority, so no restore waits for its files.
func (in *parts) injectAsBefore() error {
	if given, err := statefile.Load[*injectedHosts](in.path(injectFile)); err == nil {
		in.injection.given.Store(given)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if hosts := in.injectedHosts().Hosts; len(hosts) > 0 {
		in.relayToInjector(hosts)
		go in.trust()
	}
	return nil
}

// injectLocked gives the instance other rules. It needs sizing.mu.
func (in *parts) injectLocked(h injectedHosts) error {
	if h.equal(in.injectedHosts()) {
		return nil
	}
	if err := statefile.Save(in.path(injectFile), h); err != nil {
		return err
	}
	in.injection.given.Store(&h)
	in.trust()
	in.relayToInjector(h.Hosts)
	return nil
}

func (in *parts) relayToInjector(hosts []string) {
	if !in.guard.Inject(hosts) && len(hosts) > 0 {
		in.event("refusal", "no header is injected: this worker's settings list no egress node")
	}
}

// trust has the actor's files hold the authority. It returns the variables for the libraries that bring a list of their own.
func (in *parts) trust() (env []string) {
	authority, i := in.injectedHosts().Authority, &in.injection
	if authority == "" {
		return nil
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.trusted != authority {
		var err error
		if i.bundle, err = in.sandbox.Trust(authority); err == nil {
			i.trusted = authority
		} else if in.ctx.Err() == nil {
			in.event("refusal", "cannot add the egress nodes' authority to %s: %v", i.bundle, err)
		}
	}
	env = []string{"NODE_EXTRA_CA_CERTS=" + sandbox.AuthorityFile, "DENO_CERT=" + sandbox.AuthorityFile}
	for _, name := range []string{"SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE", "GIT_SSL_CAINFO", "AWS_CA_BUNDLE", "GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"} {
		env = append(env, name+"="+i.bundle)
	}
	return env
}
