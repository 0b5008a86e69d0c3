package sdk

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

// cutContents is the one file of a controller whose replies break off.
const cutContents = "0123456789"

// serveCutReplies ends its first reply for the path FRAMING/N in good order after N bytes, and a later one at its end.
func serveCutReplies() http.HandlerFunc {
	var seen sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			_, _ = io.WriteString(w, "{}")
			return
		}
		body := bytes.NewBufferString(cutContents)
		if r.FormValue("encoding") == "gzip" {
			body.Reset()
			packer := gzip.NewWriter(body)
			_, _ = io.WriteString(packer, cutContents)
			_ = packer.Close()
		}
		framing, bytesSent := filepath.Split(r.FormValue("path"))
		reply := fmt.Sprintf("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", body.Len(), body)
		if framing == "chunks/" {
			reply = fmt.Sprintf("HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", body.Len(), body)
		}
		if _, again := seen.LoadOrStore(r.FormValue("path")+r.FormValue("encoding"), true); !again {
			n, _ := strconv.Atoi(bytesSent)
			reply = reply[:min(n, len(reply))]
		}
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, reply)
			_ = conn.Close()
		}
	}
}

func TestADownloadThatIsCutAtAnyByteIsRepeated(t *testing.T) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	check(t, err)
	id, err := authority.Issue(pki.Controller, "controller-1")
	check(t, err)
	ca := filepath.Join(t.TempDir(), "ca.pem")
	check(t, errors.Join(install(), os.WriteFile(ca, authority.CertPEM(), 0o600)))

	// Each prints the reads that gave anything else.
	for name, args := range map[string][]string{
		"python": {"python3", "-c", `
import sys, stet
files = stet.Sandbox.connect("a").files
for path in (f"{framing}/{n}" for framing in ("length", "chunks") for n in range(120)):
    for gzip in False, True:
        if (got := files.read(path, gzip=gzip)) != sys.argv[1]:
            print(path, gzip, repr(got))`},
		"typescript": {"node", "--input-type=module", "-e", `
import { Sandbox } from "stet";
const { files } = await Sandbox.connect("a");
for (const framing of ["length", "chunks"])
  for (let n = 0; n < 120; n++) {
    const got = await files.read(framing + "/" + n);
    if (got !== process.argv[1]) console.log(framing, n, JSON.stringify(got));
  }`},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(serveCutReplies())
			server.TLS = id.PublicTLS()
			server.StartTLS()
			defer server.Close()
			u := user{env: append(os.Environ(), "STET_API_KEY=key", "STET_API_URL="+server.URL, "STET_CA="+ca, "PYTHONPATH="+filepath.Join(home, "site"))}
			wrong, err := u.run(t.Context(), append(args, cutContents)...)
			if check(t, err); wrong != "" {
				t.Fatalf("these reads gave a part as the whole:\n%s", wrong)
			}
		})
	}
}
