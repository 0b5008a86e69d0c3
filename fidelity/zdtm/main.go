// Command zdtm runs tests from CRIU's zdtm suite on a local Stet cluster.
//
// Each test starts in an actor of its own and is cut twice. Then its host is
// killed, it is restored on another, and it gets SIGTERM. It passes if it then
// prints PASS and no FAIL. The command fails if any test is restored wrongly.
//
//	sudo go run ./fidelity/zdtm -tests criu/test/zdtm -list zdtm.tsv
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

func main() {
	var (
		dir      = flag.String("tests", "", "the built suite: the `directory` that holds static and transition")
		list     = flag.String("list", "", "a tab-separated `file` with the columns name, dir, category and args")
		filter   = flag.String("run", "", "run only the tests whose dir/name matches this `regexp`")
		stet     = flag.String("stet", "bin/stet", "the `program` under test")
		parallel = flag.Int("parallel", 24, "how many tests share a host's death")
	)
	flag.Parse()
	if *dir == "" || *list == "" || *parallel < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *dir, *list, *filter, *stet, *parallel)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "zdtm:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, dir, list, filter, stet string, parallel int) (err error) {
	match, err := regexp.Compile(filter)
	if err != nil {
		return err
	}
	tests, err := readList(list, dir, match)
	if err != nil {
		return err
	}
	c, err := startCluster(ctx, stet)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	counts := map[verdict]int{}
	for batch := range slices.Chunk(tests, parallel) {
		if err := c.runBatch(ctx, batch); err != nil {
			return err
		}
		for _, t := range batch {
			counts[t.verdict]++
			fmt.Printf("%s\t%s\t%s\n", t.verdict, t.id, t.detail)
		}
	}
	fmt.Printf("%d tests: %d passed, %d refused by name, %d did not start, %d wrong\n",
		len(tests), counts[passed], counts[refused], counts[unstarted], counts[wrong])
	if counts[wrong] > 0 {
		return errors.New("some tests were restored wrongly")
	}
	return nil
}
