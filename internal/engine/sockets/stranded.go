package sockets

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/kernfile"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Bytes are stranded if their outbound connection ends with them unsent, after the program has closed it. No call can tell it of that.

const (
	// Goodbye is the most that a client sends only to end a connection, as those of TLS and HTTP/2 do.
	Goodbye = 128
	// maxStranded is how many far ends are named.
	maxStranded = 8
)

// Missed reports whether a far end would miss so many last bytes. Once it has spoken, as it must under TLS and HTTP/2, a [Goodbye] does not count.
func Missed(unsent int64, spoken bool) bool { return unsent > Goodbye || unsent > 0 && !spoken }

// MissedOfClosed is [Missed] for a closed socket, by the kernel's counts of queued and received bytes. Both take the end of a stream for one byte.
func MissedOfClosed(queued uint32, received uint64) bool {
	return Missed(int64(queued)-1, received > 1)
}

// A Stranded lists the far ends of stranded bytes. The zero value is empty, and goroutines may share it.
type Stranded struct {
	mu      sync.Mutex
	remotes []netip.AddrPort
	behind  []Behind
}

// Behind has the far ends of the direct connections that were closed before a last cut, and whose sockets go on sending from its worker.
type Behind struct {
	// Receipt is that of the cut's [Carry].
	Receipt string
	Remotes []netip.AddrPort
}

// SetBehind replaces the list of bytes that may yet turn out to be stranded.
func (s *Stranded) SetBehind(all []Behind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.behind = all
}

// Behind returns that list.
func (s *Stranded) Behind() []Behind {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.behind)
}

// state returns one with both lists.
func (s *Stranded) state() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return State{Stranded: slices.Clone(s.remotes), Behind: slices.Clone(s.behind)}
}

// Add lists more.
func (s *Stranded) Add(remotes ...netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remotes = addStranded(s.remotes, remotes...)
}

// List returns them.
func (s *Stranded) List() []netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.remotes)
}

func addStranded(all []netip.AddrPort, more ...netip.AddrPort) []netip.AddrPort {
	for _, remote := range more {
		if len(all) < maxStranded && !slices.Contains(all, remote) {
			all = append(all, remote)
		}
	}
	return all
}

// Owed is the far end of a closed connection whose last bytes a cut holds.
type Owed struct {
	Remote netip.AddrPort
	// Relayed says that an [Arrival] for a failover brings them, and Carried that any other does.
	Relayed, Carried bool `cbor:",omitempty"`
}

func (s *State) owe(o Owed) {
	if !o.Relayed && !o.Carried {
		s.Stranded = addStranded(s.Stranded, o.Remote)
	} else if !slices.Contains(s.Owed, o) {
		s.Owed = append(s.Owed, o)
	}
}

// StrandedBy returns the far ends of the bytes that are stranded after a restore with that arrival, which may be nil.
func (s *State) StrandedBy(a *Arrival) []netip.AddrPort {
	all := slices.Clone(s.Stranded)
	for _, o := range s.Owed {
		if a == nil || a.Failover && !o.Relayed || !a.Failover && !o.Carried {
			all = addStranded(all, o.Remote)
		}
	}
	return all
}

// A census has how many TCP sockets of each family are listening or connected in an actor's namespace, closed ones included.
type census map[int]int

func takeCensus(sb *sandbox.Sandbox) (census, error) {
	counts := census{}
	return counts, sb.InProc(func(dir string) error {
		for family, suffix := range map[int]string{unix.AF_INET: "", unix.AF_INET6: "6"} {
			text, err := kernfile.Read(dir + "/net/sockstat" + suffix)
			if errors.Is(err, fs.ErrNotExist) { // The host has no IPv6.
				continue
			}
			var n int
			_, number, _ := strings.Cut(string(text), "TCP"+suffix+": inuse ")
			if _, errNumber := fmt.Sscan(number, &n); errNumber != nil {
				return fmt.Errorf("count TCP sockets: %w", errors.Join(err, errNumber))
			} else if n > 0 {
				counts[family] = n
			}
		}
		return nil
	})
}

// findStranded notes the closed sockets whose bytes a restore would lack. Saved tells of each relayed one whether the cut has it.
// It takes the slow look only if the census has a socket that nobody holds.
func (c *capture) findStranded(saved map[tuple]bool) error {
	held := c.Relay.Inside()
	for _, t := range c.tcp {
		held += count(t.info.State != closed && c.relayed[t.ID].Note == nil)
	}
	if held == c.census[unix.AF_INET]+c.census[unix.AF_INET6] {
		return nil
	}
	var behind []netip.AddrPort
	for family := range c.census {
		request := inetRequest(family, unix.IPPROTO_TCP)
		request[2] = 1 << (attrInfo - 1)
		native.PutUint32(request[4:], 1<<finWait1|1<<closing|1<<lastAck)
		replies, err := c.diag.query(request, unix.NLM_F_DUMP)
		if err != nil {
			return err
		}
		for _, m := range replies {
			e, err := parseInet(m)
			switch has, relayed := saved[e.tuple]; {
			case err != nil:
				return err
			case e.inode != 0 || e.inside() || !MissedOfClosed(uint32(e.out), e.received) || has:
			case c.carry == nil:
				c.state.Stranded = addStranded(c.state.Stranded, e.remote)
			case !relayed:
				behind = addStranded(behind, e.remote)
			}
		}
	}
	if behind != nil {
		c.carry.Behind, c.state.Behind = behind, append(c.state.Behind, Behind{c.carry.Receipt, behind})
	}
	return nil
}
