package record

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// Listen opens the outside service at an address.
func (t *Target) Listen(address string) (err error) {
	if t.Calls, err = net.Listen("tcp4", address); err != nil {
		return err
	}
	if t.Outside, err = net.ListenPacket("udp4", t.Calls.Addr().String()); err != nil {
		t.Calls.Close()
	}
	return err
}

// listen is the outside service. It answers each datagram with the time.
func (r *Recorder) listen(ctx context.Context, conn net.PacketConn) {
	defer context.AfterFunc(ctx, func() { _ = conn.SetReadDeadline(time.Now()) })()
	for buf := make([]byte, 256); ctx.Err() == nil; {
		n, from, _ := conn.ReadFrom(buf) // A failed read has no bytes to scan.
		r.Hear(history.ByDatagram, buf[:n])
		var name string
		var beat history.Beat
		if _, err := fmt.Sscan(string(buf[:n]), &name, &beat.After, &beat.Epoch); err != nil {
			continue
		}
		r.note(0, func(s history.Span) {
			if beat.At = s.End; r.h.Actors[name] != nil {
				r.h.Actors[name].Beats = append(r.h.Actors[name].Beats, beat)
			}
		})
		_, _ = conn.WriteTo(binary.LittleEndian.AppendUint64(nil, uint64(beat.At)), from) // It may be lost anyway.
	}
}
