package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/test/workloads"
)

var billed = regexp.MustCompile(`(?m)^stet_store_s3_(request_bytes_count|request_bytes_sum|response_bytes_sum)\{call="(\w+)",folder="(\w+)"\} (\S+)$`)

// bill returns the requests and megabytes so far, by kind. It asks the store's nodes themselves, as controllers of version 6 do not know them.
func bill(b *testing.B, c *localtest.Cluster) map[string]float64 {
	cluster, err := config.OpenCluster(c.Dir)
	must(b, err)
	monitor, err := cluster.Issue(pki.Monitor, "bill")
	must(b, err)
	id, err := pki.Parse([]byte(monitor.Identity))
	must(b, err)
	sums := map[string]float64{}
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		node := c.Node(name)
		ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", node.Pid))
		must(b, err)
		address := netip.AddrPortFrom(node.Service.Addr(), config.StorePeerPort)
		web := http.Client{Transport: &http.Transport{
			TLSClientConfig: id.ClientTLS(pki.Store), DisableKeepAlives: true,
			DialContext: func(ctx context.Context, proto, _ string) (net.Conn, error) {
				return network.DialFrom(ctx, ns, proto, address)
			},
		}}
		res, err := web.Get("https://" + address.String() + rpc.MetricsPath)
		must(b, err)
		text, err := io.ReadAll(res.Body)
		res.Body.Close()
		ns.Close()
		must(b, err)
		for _, m := range billed.FindAllStringSubmatch(string(text), -1) {
			value, _ := strconv.ParseFloat(m[4], 64)
			if m[1] == "request_bytes_count" {
				sums[m[2]+"-"+m[3]] += value
			} else if m[3] == "data" {
				sums[m[2]+"-MB"] += value / 1e6
			}
		}
	}
	for a, err := range c.Client().List(b.Context()) {
		must(b, err)
		sums["follower-MB"] += float64(a.GetUsage().GetFollowerBytes()) / 1e6
	}
	return sums
}

// BenchmarkTheBillOfS3 counts what a cluster asks of a cloud's S3 in each minute, with a few agents of one pace on one of its three workers.
// With -old it measures that release.
func BenchmarkTheBillOfS3(b *testing.B) {
	const settle, window = 5 * time.Minute, 6 * time.Minute // Compaction begins only after some minutes.
	l, err := workloads.Find("c")
	must(b, err)
	for _, pace := range []struct {
		name   string
		agents int
		load   workloads.Load
	}{
		{"none", 0, workloads.Load{}},
		{"4-idle", 4, workloads.Load{MemoryMiB: 64, FilesMiB: 64, SleepMs: 100}},
		{"2-typical", 2, workloads.Load{MemoryMiB: 256, FilesMiB: 128, RateMiB: 5, SleepMs: 5}},
		{"1-hot", 1, workloads.Load{MemoryMiB: 64, FilesMiB: 64, RateMiB: 24, SleepMs: 5, Dense: true}},
	} {
		b.Run(pace.name, func(b *testing.B) {
			c := localtest.Start(b, "--as-s3", "--stet="+*oldBinary)
			for i := range pace.agents {
				_, err := bench.StartAgent(b.Context(), c.Client(), fmt.Sprint("a", i), "worker-1", 0, bench.Member{Language: l, Load: pace.load})
				must(b, err)
			}
			time.Sleep(settle)
			before := bill(b, c)
			time.Sleep(window)
			for kind, sum := range bill(b, c) {
				if sum > before[kind] {
					b.ReportMetric((sum-before[kind])/window.Minutes(), kind+"/min")
				}
			}
		})
	}
}
