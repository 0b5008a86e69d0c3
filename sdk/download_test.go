package sdk

import (
	"io"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
)

// downloadOverHTTP10 returns once the first megabyte of a's file f has come. Finish gives the size of all that came, and curl's failure.
func downloadOverHTTP10(t *testing.T, u *user) (finish func() (int64, error)) {
	curl := exec.CommandContext(t.Context(), "bash", "-c",
		`exec curl -s --fail --http1.0 --no-alpn --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.FileService/Content?name=a&path=f"`)
	curl.Env = u.env
	out, err := curl.StdoutPipe()
	check(t, err)
	check(t, curl.Start())
	first, err := io.CopyN(io.Discard, out, 1<<20)
	check(t, err)
	return func() (int64, error) {
		rest, err := io.Copy(io.Discard, out)
		check(t, err)
		return first + rest, curl.Wait()
	}
}

func TestADownloadOverHTTP10IsWholeOrFails(t *testing.T) {
	t.Parallel()
	const size = 100 << 20
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	u.tenant.Run("exec", "a", "--", "truncate", "-s", "100M", "f")
	if got, err := downloadOverHTTP10(t, u)(); got != size || err != nil {
		t.Errorf("an undisturbed download gave %d bytes, and %v", got, err)
	}
	finish := downloadOverHTTP10(t, u)
	u.tenant.Run("rm", "a")
	if got, err := finish(); got == size || err == nil {
		t.Errorf("that of an actor that was removed gave %d bytes, and %v", got, err)
	}
}

func TestADownloadOverHTTP10FailsWhenItsControllerIsStopped(t *testing.T) {
	t.Parallel()
	u := newUser(t, "--workers=1")
	u.tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	u.tenant.Run("exec", "a", "--", "truncate", "-s", "1T", "f")
	var downloads []func() (int64, error)
	for range 8 {
		downloads = append(downloads, downloadOverHTTP10(t, u))
	}
	// The readers stand still, and the controller has soon sent all that there is.
	commands, err := u.tenant.Client().Commands(t.Context(), "a")
	if err != nil || len(commands) < len(downloads) {
		t.Fatalf("the downloads have %d commands: %v", len(commands), err)
	}
	for _, c := range commands {
		check(t, u.tenant.Client().SignalCommand(t.Context(), "a", c.Id, int(syscall.SIGSTOP)))
	}
	var readers sync.WaitGroup
	for _, finish := range downloads {
		readers.Go(func() {
			if got, err := finish(); err == nil {
				t.Errorf("a download ended in good order after %d bytes", got)
			}
		})
	}
	time.Sleep(3 * time.Second) // If that is too short, the downloads must fail all the same.
	check(t, syscall.Kill(u.Node("controller-1").Pid, syscall.SIGTERM))
	readers.Wait()
}
