package engine_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestCopiesOfACutDrawTheirOwnNumbersFromOpenSSL(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{
		"library":  {"python3", "-uc", "import os, ssl, sys\nfor _ in sys.stdin: print(os.getpid(), ssl.RAND_bytes(16).hex())"},
		"built in": {"node", "-e", `process.stdin.on("data", () => console.log(String(process.pid), crypto.getRandomValues(Buffer.alloc(16)).toString("hex")))`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.Start(args...)
			pids, numbers := map[string]bool{}, map[string]bool{}
			draw := func() {
				n := strings.Count(out.String(), "\n")
				out.Send("\n")
				out.ExpectCount("\n", n+1)
				pid, number, _ := strings.Cut(strings.Split(out.String(), "\n")[n], " ")
				if pids[pid] = true; numbers[number] || len(number) != 32 || len(pids) > 1 {
					t.Fatalf("pid %s drew %q, after %v drew %v", pid, number, pids, numbers)
				}
				numbers[number] = true
			}
			draw()
			for range 2 { // The second time they are forks of a fork.
				a.Cut()
				draw()
				for range 2 {
					a.Fork()
					draw()
				}
				a.Cut()
				draw()
				for range 2 {
					a.Failover()
					draw()
				}
			}
		})
	}
}

func TestALibcryptoThatIsBeingLoadedSurvivesARestore(t *testing.T) {
	t.Parallel()
	const source = "testdata/starting_crypto.c"
	a, library := enginetest.New(t), filepath.Join(t.TempDir(), "libcrypto.so")
	code := enginetest.CompileC(t, source, "-shared", "-fPIC", "-Wl,-z,lazy,-soname,libcrypto.so")
	must(t, os.WriteFile(library, code, 0o600))
	a.Install("/app/libcrypto.so", code)
	a.Install("/app/program", enginetest.CompileC(t, source, "-DMAIN", library, "-Wl,-rpath,/app"))
	a.Start("/app/program").Serve()
}
