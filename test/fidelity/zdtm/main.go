// Command zdtm runs tests from CRIU's zdtm suite on a local Stet cluster.
//
// Each test starts in an actor of its own and is cut twice. Then its host is
// killed, it is restored on another, and it gets SIGTERM. It passes if it then
// prints PASS and no FAIL. The command fails if any test is restored wrongly,
// or if more fall short in other ways than -spare allows.
//
//	sudo go run ./test/fidelity/zdtm -tests criu/test/zdtm -list zdtm.tsv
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
	"strings"
	"syscall"
)

type options struct {
	dir, list, stet, under string
	run, differ            regexp.Regexp
	parallel, spare        int
}

func main() {
	var o options
	flag.StringVar(&o.dir, "tests", "", "the built suite: the `directory` that holds static and transition")
	flag.StringVar(&o.list, "list", "", "a tab-separated `file` with the columns name, dir, category and args")
	flag.StringVar(&o.stet, "stet", "bin/stet", "the `program` under test")
	flag.StringVar(&o.under, "under", "", "a `command`, such as bwrap with its options, that runs each test in a sandbox")
	flag.TextVar(&o.run, "run", regexp.MustCompile(""), "run only the tests whose dir/name matches this `regexp`")
	flag.TextVar(&o.differ, "differ", regexp.MustCompile("^$"), "a `regexp` for the tests that fail by a documented design choice")
	flag.IntVar(&o.parallel, "parallel", 24, "how many tests share a host's death")
	flag.IntVar(&o.spare, "spare", 5, "how many tests may be refused, fail to start or differ")
	flag.Parse()
	if o.dir == "" || o.list == "" || o.parallel < 1 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, &o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "zdtm:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o *options) (err error) {
	tests, err := readList(o.list, o.dir, &o.run)
	if err != nil {
		return err
	}
	for _, t := range tests {
		t.under = strings.Fields(o.under)
	}
	c, err := startCluster(ctx, o.stet)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	counts := map[verdict]int{}
	for batch := range slices.Chunk(tests, o.parallel) {
		if err := c.runBatch(ctx, batch); err != nil {
			return err
		}
		for _, t := range batch {
			if t.verdict == wrong && o.differ.MatchString(t.id) {
				t.verdict = differs
			}
			counts[t.verdict]++
			fmt.Printf("%s\t%s\t%s\n", t.verdict, t.id, t.detail)
		}
	}
	fmt.Printf("%d tests: %d passed, %d refused by name, %d did not start, %d differ by design, %d wrong\n",
		len(tests), counts[passed], counts[refused], counts[unstarted], counts[differs], counts[wrong])
	if counts[wrong] > 0 {
		return errors.New("some tests were restored wrongly")
	}
	if short := len(tests) - counts[passed]; short > o.spare || counts[passed] == 0 {
		return fmt.Errorf("%d of %d tests did not pass, and -spare allows %d", short, len(tests), o.spare)
	}
	return nil
}
