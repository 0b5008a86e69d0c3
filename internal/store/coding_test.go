package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
)

func cpuTime() time.Duration {
	var use syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// BenchmarkCoding takes a pack from a node's memory to synced pieces, one local and the others over TLS,
// and then rebuilds one piece from the others. One data piece means plain copies.
func BenchmarkCoding(b *testing.B) {
	dir := must(blobdir.Open(vfs.Default, b.TempDir(), 1))
	var serial atomic.Uint64
	keep := func(r io.Reader, size int64) (catalog.Extent, error) {
		e := catalog.Extent{Blob: catalog.Ticket{N: serial.Add(1)}, Size: size}
		frames := make([]byte, 16*blobdir.Frame)
		return e, dir.Write(0, e, blobdir.Upload, func(emit func([]byte) error) error {
			for at := int64(0); at < size; at += 16 * blobdir.Block {
				part := frames[:blobdir.Framed(min(16*blobdir.Block, size-at))]
				if err := errors.Join(blobdir.Fill(part, e.Blob, at/blobdir.Block, r), emit(part)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/read" {
			_, _ = io.Copy(io.Discard, r.Body)
			return
		}
		_ = dir.Remove(0, must(keep(r.Body, r.ContentLength)).Blob)
	}))
	defer server.Close()
	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16, DialTLSContext: cork.Dialer(new(net.Dialer).DialContext, server.Client().Transport.(*http.Transport).TLSClientConfig)}}
	send := func(path string, pieces [][]byte) *errgroup.Group {
		var sends errgroup.Group
		for _, piece := range pieces {
			sends.Go(func() error { return must(client.Post(server.URL+path, "", bytes.NewReader(piece))).Body.Close() })
		}
		return &sends
	}
	for _, size := range []int{8 << 20, 1 << 20} {
		for _, code := range [][2]int{{1, 2}, {4, 2}, {6, 3}} {
			coder := must(reedsolomon.New(code[0], code[1], reedsolomon.WithMaxGoroutines(1)))
			pieces := must(coder.Split(content(1, size)))
			if code[0] == 1 {
				pieces = [][]byte{pieces[0], pieces[0], pieces[0]}
			}
			measure := func(name string, bytes int, step func() error) {
				b.Run(fmt.Sprintf("%s/%dMiB/%d+%d", name, size>>20, code[0], code[1]), func(b *testing.B) {
					began := cpuTime()
					for b.Loop() {
						if err := step(); err != nil {
							b.Fatal(err)
						}
					}
					b.ReportMetric(float64(b.N*bytes)/1e6/(cpuTime()-began).Seconds(), "MB/core-s")
				})
			}
			local := func() error {
				return dir.Remove(0, must(keep(bytes.NewReader(pieces[0]), int64(len(pieces[0])))).Blob)
			}
			measure("write", size, func() (err error) {
				if code[0] > 1 {
					err = coder.Encode(pieces)
				}
				sends := send("/", pieces[1:])
				return errors.Join(err, local(), sends.Wait())
			})
			measure("repair", len(pieces[0]), func() error {
				err := send("/read", pieces[1:1+code[0]]).Wait()
				if code[0] > 1 {
					pieces[0] = pieces[0][:0]
					err = errors.Join(err, coder.ReconstructData(pieces))
				}
				return errors.Join(err, local())
			})
		}
	}
}
