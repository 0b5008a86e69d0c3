package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strings"
	"testing"
)

func TestADomainMustKeepCookiesApart(t *testing.T) {
	for _, c := range []struct {
		url, domain string
		unlisted    bool
		want        string
	}{
		{"http://127.0.0.1:7300", "", false, "http://*.localhost:7300"},
		{"http://10.0.0.1:7300", "", false, ""},
		{"https://gw.example.com", "*.GitHub.io.", false, "https://*.github.io"},
		{"https://gw.example.com:8443", "stet", false, "https://*.stet:8443"},
		{"https://gw.example.com", "apps.example.com", true, "https://*.apps.example.com"},
		{"https://gw.example.com", "apps.example.com", false, "no public suffix"},
		{"https://gw.example.com", "apps.localhost", false, "no public suffix"},
		{"https://gw.example.com", "https://apps.example.com", true, "invalid domain"},
		{"https://gw.example.com", "10.0.0.1", true, "invalid domain"},
	} {
		base, _ := url.Parse(c.url)
		o, err := newOrigins(base, c.domain, c.unlisted)
		if err == nil && o.pattern() != c.want || err != nil && (c.want == "" || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%+v: %q, %v", c, o.pattern(), err)
		}
	}
}

func TestWhatPassesAtEachKindOfAddress(t *testing.T) {
	gateway := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header()["Set-Cookie"] = []string{"domain=1; Path=/;  DOMAIN = localhost; Secure;domain=.localhost"}
		w.WriteHeader(http.StatusEarlyHints)
		w.Header()["Content-Type"] = nil
		w.Header().Set("Clear-Site-Data", `"*"`)
		w.Header().Set("Trailer", "Sum, Set-Cookie")
		fmt.Fprintf(w, "<html>%s|%s|%s|%s|%s", r.URL, r.Header.Get("Cookie"), r.Header.Get("X-Forwarded-Prefix"), r.Header.Get("X-Forwarded-Proto"), r.Trailer.Get("Sum"))
		w.Header().Set("Sum", "out")
		w.Header().Set("Set-Cookie", "late=1; Domain=localhost")
	})
	for _, c := range []struct {
		url, host, body, cookie string
		sandboxed               bool
	}{
		{published.URL(gateway) + "/a?b", "", "<html>/a?b||/a1/80/5ec|https|in", "", true},
		{gateway + "/a?b", published.Origin("*.LOCALHOST:1"), "<html>/a?b|mine=1||https|in", "domain=1; Path=/; Secure", false},
	} {
		var early http.Header
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(_ int, h textproto.MIMEHeader) error { early = http.Header(h); return nil }})
		req, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url, io.MultiReader(strings.NewReader("body")))
		req.Host, req.Trailer = c.host, http.Header{"Sum": {"in"}}
		req.Header = http.Header{"Cookie": {"mine=1"}, "X-Forwarded-Proto": {"https"}, "X-Forwarded-Prefix": {"/forged"}}
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(res.Body)
		res.Body.Close()
		h := res.Header
		if string(body) != c.body || h["Content-Type"] != nil || res.Trailer.Get("Sum") != "out" || res.Trailer.Get("Set-Cookie") != "" {
			t.Errorf("%s%s: %q with %v, then %v", c.host, c.url, body, h, res.Trailer)
		}
		if h.Get("Set-Cookie") != c.cookie || early == nil || early.Get("Set-Cookie") != c.cookie {
			t.Errorf("%s%s: cookies in %v, then in %v", c.host, c.url, early, h)
		}
		if strings.HasPrefix(h.Get("Content-Security-Policy"), "sandbox") != c.sandboxed || (h["Clear-Site-Data"] == nil) != c.sandboxed {
			t.Errorf("%s%s: %v", c.host, c.url, h)
		}
	}
	for _, host := range []string{"80-a1-bad.localhost", "080-a1-5ec.localhost", "80-a1-5ec.example.com", "x.80-a1-5ec.localhost", "80-a1-.localhost"} {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway, nil)
		req.Host = host
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if res.StatusCode != http.StatusNotFound {
			t.Errorf("%s: %s", host, res.Status)
		}
	}
}

func TestOnlyAProgramIsAskedForAPasswordAtAURL(t *testing.T) {
	gateway := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("WWW-Authenticate", `Basic realm="app"`)
		w.WriteHeader(http.StatusUnauthorized)
	})
	for _, c := range []struct {
		host, agent string
		asked       bool
	}{{"", "git/2.39", true}, {"", "Mozilla/5.0", false}, {published.Origin("*.localhost"), "Mozilla/5.0", true}} {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, published.URL(gateway), nil)
		req.Host, req.Header["User-Agent"] = c.host, []string{c.agent}
		res, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if res.StatusCode != http.StatusUnauthorized || (res.Header.Get("WWW-Authenticate") != "") != c.asked {
			t.Errorf("%+v: %s with %v", c, res.Status, res.Header)
		}
	}
}

func TestAnActorCannotRemoveOrForgeTheGatewaysHeaders(t *testing.T) {
	for _, trick := range []string{"Connection", "Trailer"} {
		gateway := serveRaw(t, func(conn net.Conn, _ *http.Request) {
			fmt.Fprintf(conn, "HTTP/1.1 503 No\r\n%s: Content-Security-Policy, Referrer-Policy, Stet-Delivered\r\n", trick)
			fmt.Fprint(conn, "Stet-Delivered: no\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nStet-Delivered: no\r\n\r\n")
		}).URL
		for host, header := range map[string]string{"": "Content-Security-Policy", published.Origin("*.localhost"): "Referrer-Policy"} {
			req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, published.URL(gateway), nil)
			req.Host = host
			res, err := http.DefaultClient.Do(req)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, res.Body)
			res.Body.Close()
			if res.Header.Get(header) == "" || res.Header.Get("Stet-Delivered")+res.Trailer.Get("Stet-Delivered") != "" {
				t.Errorf("by %s at %q: %v, then %v", trick, host, res.Header, res.Trailer)
			}
		}
	}
}
