package clustertest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestGatewayCarriesEveryKindOfTraffic(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	urls := c.inspect("a").Urls
	closed := background(func() string { return c.get(urls[9]) })
	for _, path := range []string{"/", "//a/../b%2Fc%20d?x=%zz;y", "/%E2%9C%93/?"} {
		equal(t, c.get(url+path), path)
	}
	equal(t, c.get(url), "/")
	base, token := url[:strings.LastIndex(url, "/")], url[strings.LastIndex(url, "/"):]
	for _, wrong := range []string{base, base + "//", url + "0", strings.Replace(base, "/80", "/7", 1) + token, strings.Replace(base, "/80", "/81", 1) + token} {
		contains(t, c.get(wrong), "404 stet:")
	}

	gateway := c.address(1, 7300)
	atOrigin := must(http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+gateway+"/a/b", nil))(t)
	atOrigin.Host = strings.TrimPrefix(c.inspect("a").Origins[httpPort], "http://")
	page, err := c.http.Do(atOrigin)
	check(t, err)
	defer page.Body.Close()
	equal(t, string(must(io.ReadAll(page.Body))(t)), "/a/b")

	echo := strings.TrimPrefix(urls[echoPort], "http://"+gateway)
	parts := strings.Split(echo, "/")
	for _, request := range []string{
		"CONNECT " + echo + " HTTP/1.1",
		"CONNECT " + parts[3] + "." + parts[1] + ":7 HTTP/1.1",
		"GET " + echo + " HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: stet-tcp",
		"GET " + strings.TrimPrefix(url, "http://"+gateway) + "/websocket HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket",
	} {
		conn := must(net.Dial("tcp", gateway))(t)
		fmt.Fprint(conn, request, "\r\nHost: x\r\n\r\n")
		r := bufio.NewReader(conn)
		for must(r.ReadString('\n'))(t) != "\r\n" {
		}
		fmt.Fprint(conn, "world.")
		equal(t, must(r.ReadString('.'))(t), "hello world.")
		check(t, conn.(*net.TCPConn).CloseWrite())
		equal(t, string(must(io.ReadAll(r))(t)), "")
		conn.Close()
	}

	body, w := io.Pipe()
	res, err := c.http.Post(url+"/duplex", "", body)
	check(t, err)
	defer res.Body.Close()
	for r, i := bufio.NewReader(res.Body), 0; i < 3; i++ {
		fmt.Fprintln(w, i)
		equal(t, must(r.ReadString('\n'))(t), fmt.Sprintln(i))
	}
	w.Close()
	contains(t, closed(), "502 stet: nothing listens on port 9")
}

func TestGatewayNeverReplays(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	for i := range int32(5) {
		equal(t, c.get(url+"/count"), "0") // The next request gets a tunnel that was kept alive.
		contains(t, c.get(url+"/drop"), "502 stet: the actor gave no reply")
		equal(t, c.nodes["w1"].host.delivered.Load(), i+1)
	}
}

func TestRequestsTakeEffectOnceAcrossMoves(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	url := c.run("a", "")
	ctx, stop := context.WithCancel(c.ctx)
	var wg sync.WaitGroup
	var answered, doubtful atomic.Int64
	for range 4 {
		wg.Go(func() {
			for ctx.Err() == nil {
				switch reply := c.get(url + "/add"); {
				case strings.HasPrefix(reply, "502 stet: the actor gave no reply"):
					doubtful.Add(1) // Only one that a stalled machine keeps under way for all of the grace.
				case strings.Contains(reply, " "):
					t.Error(reply)
				default:
					answered.Add(1)
				}
			}
		})
	}
	const moves = 20
	for range moves {
		before := answered.Load()
		c.eventually("requests are answered", func() bool { return answered.Load() > before })
		must(c.Move(c.ctx, "a", ""))(t)
	}
	stop()
	wg.Wait()
	var count int64
	must(fmt.Sscan(c.get(url+"/count"), &count))(t)
	t.Logf("%d requests answered and %d in doubt", answered.Load(), doubtful.Load())
	if count < answered.Load() || count > answered.Load()+doubtful.Load() || doubtful.Load() > moves/4 {
		t.Fatalf("the actor counted %d", count)
	}
}

// BenchmarkGateway includes a relay in front of the worker, and the actor's server.
func BenchmarkGateway(b *testing.B) {
	c := newCluster(b, 1, 1)
	url := c.run("a", "") + "/count"
	direct := "http://" + c.nodes["w1"].host.all()[0].(*fakeInstance).server.addresses[httpPort] + "/count"
	for name, url := range map[string]string{"direct": direct, "gateway": url} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				equal(b, c.get(url), "0")
			}
		})
		b.Run(name+"-parallel", func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() && c.get(url) == "0" {
				}
			})
		})
	}
}

func TestAGatewayFollowsAMoveThatNoControllerTellsOf(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(*cluster){
		"the old worker knows":         func(*cluster) {},
		"the old worker has restarted": func(c *cluster) { c.kill("w1"); c.start("w1") },
		"the old worker is off":        func(c *cluster) { c.kill("w1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			moveWithoutController(t, then)
		})
	}
}

func moveWithoutController(t *testing.T, then func(*cluster)) {
	c := newCluster(t, 1, 3)
	url := c.run("a", "w1")
	equal(t, c.get(c.run("b", "w3")+"/add"), "1")
	equal(t, c.get(url+"/add"), "1")
	w2 := c.nodes["w2"].host
	w2.slow.Lock()
	go c.Move(c.ctx, "a", "w2") //nolint:errcheck // Its controller dies.
	c.eventually("the target rebuilds the actor", func() bool { return w2.reading.Load() > 0 })
	c.kill("c1")
	w2.slow.Unlock()
	c.eventually("the actor has moved", func() bool { return len(w2.all()) == 1 })
	then(c)
	equal(t, c.get(url+"/add"), "2")
}

func TestAnActorAnswersWhileTheTargetOfItsMoveIsStuck(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	url := c.run("a", "w1")
	w2 := c.nodes["w2"].host
	w2.slow.Lock()
	moved := background(func() error { return errOf(c.Move(c.ctx, "a", "w2")) })
	c.eventually("the target rebuilds the actor", func() bool { return w2.reading.Load() > 0 })
	equal(t, c.get(url+"/add"), "1")
	w2.slow.Unlock()
	check(t, moved())
	equal(t, c.get(url+"/add"), "2")
	equal(t, c.where("a"), "running on w2 in epoch 2")
}
