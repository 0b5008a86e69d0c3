// Stet keeps running programs saved, and restores them when their host dies.
package main

import (
	"os"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/cli"
)

func main() {
	if !reexec.Init() {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}
