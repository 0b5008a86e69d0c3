package chaos

import (
	"context"
	"net"

	"github.com/miekg/dns"

	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// serveNames runs the cluster's name server. It gives every name the outside's address, but is silent about slow.test.
func (c *Cluster) serveNames(context.Context) error {
	err := network.Enter(c.world.Host, func() (err error) {
		c.names, err = net.ListenPacket("udp4", networktest.NameServer.String())
		return err
	})
	if err != nil {
		return err
	}
	c.Target.Names = func(hear func(string)) { c.hearName.Store(&hear) }
	server := dns.Server{PacketConn: c.names, Handler: dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		q, reply := query.Question[0], new(dns.Msg).SetReply(query)
		if reply.RecursionAvailable = true; q.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: q.Qclass}, A: networktest.Public.AsSlice()}}
		}
		if hear := c.hearName.Load(); hear != nil {
			(*hear)(q.Name)
		}
		if q.Name != "slow.test." {
			_ = w.WriteMsg(reply) // It may be lost anyway.
		}
	})}
	go func() { _ = server.ActivateAndServe() }() // Close ends it.
	return nil
}
