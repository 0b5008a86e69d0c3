package network

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// relayFrom returns what an actor gets of a server that sends at most so many bytes of a long answer, after a delay.
func relayFrom(t *testing.T, most int, delay time.Duration) *dns.Msg {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	go dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) { //nolint:errcheck // It ends with its socket.
		reply := new(dns.Msg).SetReply(query)
		record, _ := dns.NewRR("mock.test. A 192.0.2.1")
		reply.Answer = slices.Repeat([]dns.RR{record}, 10)
		reply.Truncated = most < reply.Len()
		packed, _ := reply.Pack()
		time.Sleep(delay)
		_, _ = w.Write(packed[:min(most, len(packed))])
	}))
	r := &Resolver{upstream: []netip.AddrPort{conn.LocalAddr().(*net.UDPAddr).AddrPort()}}
	return r.relay("udp", new(dns.Msg).SetQuestion("mock.test.", dns.TypeA))
}

func TestAnAnswerThatIsCutWithinARecordSendsTheActorToTCP(t *testing.T) {
	if reply := relayFrom(t, 100, 0); !reply.Truncated || reply.Rcode != dns.RcodeSuccess {
		t.Errorf("the actor gets %v", reply)
	}
}

// A stall of this process can only fail a try. Without patience none succeeds.
func TestASlowAnswerIsRelayed(t *testing.T) {
	for range 5 {
		if len(relayFrom(t, 512, queryTimeout+200*time.Millisecond).Answer) > 0 {
			return
		}
	}
	t.Error("the actor gets no answer")
}
