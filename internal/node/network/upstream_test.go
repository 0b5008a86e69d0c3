package network

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

// relayFrom returns what an actor gets of a server that sends at most so many bytes of a long answer.
func relayFrom(t *testing.T, most int) *dns.Msg {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) { //nolint:errcheck // It ends with its socket.
		reply := longAnswer(query)
		reply.Truncated = most < reply.Len()
		packed, _ := reply.Pack()
		_, _ = w.Write(packed[:min(most, len(packed))])
	}))
	r := &Resolver{upstream: []netip.AddrPort{conn.LocalAddr().(*net.UDPAddr).AddrPort()}}
	return r.relay("udp", new(dns.Msg).SetQuestion("mock.test.", dns.TypeA))
}

func TestAnAnswerThatIsCutWithinARecordSendsTheActorToTCP(t *testing.T) {
	if reply := relayFrom(t, 100); !reply.Truncated || reply.Rcode != dns.RcodeSuccess {
		t.Errorf("the actor gets %v", reply)
	}
}

func TestASlowAnswerIsRelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		var serving sync.WaitGroup
		defer serving.Wait()
		serving.Go(func() {
			server := &dns.Conn{Conn: far}
			if query, err := server.ReadMsg(); err == nil {
				time.Sleep(2 * queryTimeout)
				_ = server.WriteMsg(longAnswer(query)) // The test fails if nobody waits.
			}
		})
		query := new(dns.Msg).SetQuestion("mock.test.", dns.TypeA)
		reply := askInTurn(make([]netip.AddrPort, 1), query, func(context.Context, netip.AddrPort) (net.Conn, error) { return near, nil })
		if len(reply.Answer) == 0 {
			t.Error("the actor gets no answer")
		}
	})
}

func longAnswer(query *dns.Msg) *dns.Msg {
	reply := new(dns.Msg).SetReply(query)
	record, _ := dns.NewRR("mock.test. A 192.0.2.1")
	reply.Answer = slices.Repeat([]dns.RR{record}, 10)
	return reply
}
