package sdk

import (
	"io"
	"os/exec"
	"testing"
)

func TestADownloadOverHTTP10IsWholeOrFails(t *testing.T) {
	t.Parallel()
	const size = 100 << 20
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	u.tenant.Run("exec", "a", "--", "truncate", "-s", "100M", "f")
	download := func(midway func()) (int64, error) {
		curl := exec.CommandContext(t.Context(), "bash", "-c",
			`exec curl -s --fail --http1.0 --no-alpn --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.FileService/Content?name=a&path=f"`)
		curl.Env = u.env
		out, err := curl.StdoutPipe()
		check(t, err)
		check(t, curl.Start())
		first, err := io.CopyN(io.Discard, out, 1<<20)
		check(t, err)
		midway()
		rest, err := io.Copy(io.Discard, out)
		check(t, err)
		return first + rest, curl.Wait()
	}
	if got, err := download(func() {}); got != size || err != nil {
		t.Errorf("an undisturbed download gave %d bytes, and %v", got, err)
	}
	if got, err := download(func() { u.tenant.Run("rm", "a") }); got == size || err == nil {
		t.Errorf("that of an actor that was removed gave %d bytes, and %v", got, err)
	}
}
