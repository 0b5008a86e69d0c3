// Turn has agents work one long turn on a local cluster, on open streams from a mock model,
// while every node of every role is replaced and some die. It then judges its record. It needs root.
//
// The last node of each role is an elder: it never dies, and is replaced only in the last part of
// the turn, so that a leak has time to show in it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"
)

// options are the command's flags.
type options struct {
	stet, out string
	asS3      bool
	length    time.Duration
	seed      uint64
}

func main() {
	var o options
	flag.StringVar(&o.stet, "stet", "bin/stet", "the `binary` to run")
	flag.StringVar(&o.out, "out", "", "a new `directory` for the cluster, its logs and the record (default: a temporary one)")
	flag.BoolVar(&o.asS3, "as-s3", false, "have the cluster treat its store as a cloud's S3")
	flag.DurationVar(&o.length, "for", 40*time.Minute, "the turn's length; it lasts longer if a node has yet to be replaced")
	flag.Uint64Var(&o.seed, "seed", 1, "the seed of the faults' order and victims")
	earlier := flag.String("judge", "", "only judge the record of an earlier run, in this `file`")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	rec, err := obtain(ctx, o, *earlier)
	if stop(); rec != nil {
		findings := judge(rec)
		report(os.Stdout, rec, findings)
		if len(findings) > 0 {
			err = errors.Join(err, errors.New("the turn has failed"))
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}

// obtain reads an earlier record, or else makes and saves one. It returns one even with an error, once the turn has begun.
func obtain(ctx context.Context, o options, earlier string) (rec *record, err error) {
	if earlier != "" {
		text, err := os.ReadFile(earlier)
		if err == nil {
			err = json.Unmarshal(text, &rec)
		}
		return rec, err
	}
	if o.length < 2*time.Minute {
		return nil, fmt.Errorf("a turn of %v is too short to replace every node: give 2m or more", o.length)
	}
	if o.stet, err = filepath.Abs(o.stet); err != nil {
		return nil, err
	}
	if o.out == "" {
		o.out, err = os.MkdirTemp("/var/tmp", "stet-turn-")
	} else if o.out, err = filepath.Abs(o.out); err == nil {
		err = os.Mkdir(o.out, 0o700)
	}
	if err != nil {
		return nil, err
	}
	log.Print("the record and the nodes' logs go to ", o.out)
	if rec, err = run(ctx, o); rec == nil {
		return nil, err
	}
	text, failed := json.Marshal(rec)
	return rec, errors.Join(err, failed, os.WriteFile(filepath.Join(o.out, "record.json"), text, 0o600))
}
