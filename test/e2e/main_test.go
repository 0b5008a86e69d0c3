package e2e

import (
	"flag"
	"fmt"
	"runtime"
	"testing"
)

// Each test has a cluster of ten processes or more, and gets about six cores for it unless -parallel says otherwise.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", fmt.Sprint(max(1, runtime.NumCPU()/6))); err != nil {
		panic(err)
	}
	m.Run()
}
