// Fleet loads a cluster on many machines with self-checking agents, and measures
// drains and storms of checkpoints. Faults and caps on bandwidth are the caller's to apply.
//
//	mkdir app && cc -O2 -o app/agent test/workloads/c/agent.c
//	fleet --admin admin.yaml fill app WORKER...
//	fleet --admin admin.yaml calm WORKER...
//	fleet --admin admin.yaml storm acks.json WORKER...
//	fleet --admin admin.yaml restore acks.json
//	fleet --admin admin.yaml drain WORKER...
//	fleet --admin admin.yaml endure DOOMED_WORKER...
//
// Deaths deals the reference worker's mix out to the workers, and measures deaths that you cause: the first worker's at that
// Unix time, and the next one's each --period later. Sample records what a machine does, and account makes one table of
// all those records. deaths.sh runs all of that, and the cluster too.
//
//	fleet --admin admin.yaml --actors 216 --bursting 9 --deaths 10 --record DIR/failovers deaths TIME WORKER...
//	fleet sample LINK DISK >DIR/NODE.samples
//	fleet account DIR
//
// Starts runs the reference worker, or so many of its agents, all at once. It measures their first saves, and then their ages.
// --memory and --files resize those that are not hot. With --pace, it runs one agent of each language instead, of that size.
//
//	fleet --admin admin.yaml --actors 75 starts WORKER LANGUAGE...
//
// Moves drains a worker and moves its agents back, and measures their blackouts. With a pace, each language has its turn alone.
// With "reference", the agents are those of the reference worker, and with "mixed" those of deaths.
//
//	fleet --admin admin.yaml --memory 1024 --files 1024 --calm 5s moves 10 WORKER typical c node
//
// To load the controllers and the store, emulate runs real workers whose actors have no process but commit
// as the usual mix does, and crowd creates such actors. Emulate needs a copy of STET_DIR and this machine's name.
// It logs their figures, and on SIGUSR1 stops them and checks every head.
//
//	fleet --workers 250 emulate DIR HOST
//	fleet --admin admin.yaml crowd 150000
//
// Scale does both on this machine's loopback, with real controllers, stores and gateways in the new
// directory DIR, and measures joining, listing, deaths, a drain, a change of leader and a stall.
//
//	fleet --workers 2000 --actors 75 scale bin/stet DIR
//
// Zone has one fault in place of those: a third of the workers, a store node and the leader stop during a drain.
//
//	fleet --workers 2000 --actors 75 zone bin/stet DIR
//
// On many machines, run emulate on each with its --zone, and crowd on one. Outlive begins the drain, and you then silence a zone.
// Tell makes zone's table from that Unix time, and the logs in JSON of the controllers and emulators.
//
//	fleet --admin admin.yaml outlive zone
//	fleet tell TIME LOG...
//
// To load only the store, run this on several machines at once, and add up their rates.
//
//	fleet --clients 300 load DIR
//
// With a binary, it starts three store nodes of its own on loopback, and also prints their processor time.
//
//	fleet --clients 300 load bin/stet NEW_DIR
//
// These need only a store's founders. Packs puts fresh packs and deletes them, or records them for verify to read back after a fault.
// Repair removes a node that you have killed, and times its repair.
//
//	fleet ready DIR
//	fleet --clients 24 --pack 4096 packs DIR
//	fleet --pack 4096 --keep 0 --count 20 --record acks packs DIR
//	fleet verify DIR acks
//	fleet repair DIR store-5
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/config"
)

var (
	admin     = pflag.String("admin", "", "the admin's `bundle`")
	actors    = pflag.Int("actors", 75, "fill, scale: actors on each worker")
	memory    = pflag.Int("memory", 16, "fill: `MiB` of memory that each agent rewrites, besides 16 that it only reads")
	restless  = pflag.Int("restless", 0, "fill: agents on each worker that use a whole core")
	files     = pflag.Int("files", 4, "`MiB` of files for each agent, but for those of the reference worker that can be hot")
	workers   = pflag.Int("workers", 100, "emulate, scale: how many")
	cores     = pflag.Int("cores", 4, "scale: the processors that each controller may use")
	asS3      = pflag.Bool("as-s3", false, "scale: have the store pass for a cloud's S3")
	port      = pflag.Int("port", 8000, "emulate: the first worker's port")
	zoneName  = pflag.String("zone", "", "emulate: the workers' zone")
	leaseTerm = pflag.Duration("lease", 0, "emulate, scale: the workers' lease, if not the default")
	interval  = pflag.Duration("interval", 0, "crowd, scale: the actors' interval, if not the default")
	creators  = pflag.Int("creators", 512, "crowd, scale: how many actors are created at once")
	clients   = pflag.Int("clients", 32, "load, packs, verify: how many calls are made at once")
	period    = pflag.Duration("period", 15*time.Second, "load, endure: for how long; deaths: the time between two; emulate, scale: the time between reports")
	label     = pflag.String("label", "storm", "storm: the name that keeps each checkpoint")
	calm      = pflag.Duration("calm", 30*time.Second, "calm, drain, endure, scale: how long to watch a fleet that is left alone")
	spoken    = pflag.StringSlice("languages", nil, "deaths: those of the agents (default: all)")
	soloPace  = pflag.String("pace", "", "starts: idle, typical or hot")
	gateways  = pflag.StringSlice("gateways", nil, "drain, endure: each gateway's `host:port`, if one cannot hold all connections")
	doomed    = pflag.StringSlice("doomed", nil, "drain: the `workers` that you will kill")
)

func main() {
	pflag.Parse()
	figures, err := run(context.Background(), pflag.Args())
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for i, f := range figures {
		if i == 0 {
			fmt.Fprintln(w, "PACE\tFIGURE\tSAMPLES\tP50\tP99\tMAX")
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\n", f.Pace, f.Name, f.Samples, f.P50, f.P99, f.Max)
	}
	if err = errors.Join(err, w.Flush()); err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}

var errUsage = errors.New("usage: fleet --admin BUNDLE fill DIR WORKER... | calm WORKER... | storm FILE WORKER... | restore FILE | drain WORKER... | endure WORKER... | deaths TIME WORKER... | moves COUNT WORKER PACE [LANGUAGE...] | starts WORKER LANGUAGE... | crowd COUNT | outlive zone, or fleet emulate DIR HOST | sample LINK DISK | account DIR | tell TIME LOG... | scale STET DIR | zone STET DIR | load [STET] DIR | ready DIR | packs DIR | verify DIR FILE | repair DIR NODE")

func connect(path string) (*client.Client, error) {
	bundle, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	settings, err := bundle.Client()
	if err != nil {
		return nil, err
	}
	return client.New(settings)
}

func run(ctx context.Context, args []string) ([]bench.Figure, error) {
	if len(args) == 3 && args[0] == "emulate" {
		return nil, emulate(ctx, args[1], args[2], *port, *workers)
	}
	if len(args) == 3 && args[0] == "scale" {
		return nil, scale(ctx, args[1], args[2])
	}
	if len(args) == 3 && args[0] == "zone" {
		return nil, zone(ctx, args[1], args[2])
	}
	if len(args) == 2 && args[0] == "load" {
		return nil, load(ctx, args[1], *clients, *period, nil)
	}
	if len(args) == 3 && args[0] == "load" {
		return nil, loadOwn(ctx, args[1], args[2])
	}
	if len(args) == 2 && args[0] == "account" {
		return nil, printAccount(os.Stdout, args[1])
	}
	if len(args) == 3 && args[0] == "sample" {
		return nil, sample(args[1], args[2])
	}
	if len(args) > 2 && args[0] == "tell" {
		return nil, tell(args[1], args[2:])
	}
	if len(args) > 1 && slices.Contains([]string{"ready", "packs", "verify", "repair"}, args[0]) {
		return nil, onStore(ctx, args[0], args[1], args[2:])
	}
	if len(args) < 2 || *admin == "" {
		return nil, errUsage
	}
	c, err := connect(*admin)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	switch f, verb := (bench.Fleet{Client: c, Gateways: *gateways}), args[0]; {
	case verb == "fill" && len(args) > 2:
		return nil, f.Fill(ctx, args[2:], *actors, *restless, bench.Size{MemoryMiB: *memory, FilesMiB: *files}, args[1])
	case verb == "crowd" && len(args) == 2:
		count, err := strconv.Atoi(args[1])
		if err != nil {
			return nil, err
		}
		return nil, crowd(ctx, c, count)
	case verb == "outlive" && args[1] == "zone":
		return nil, outlive(ctx, c)
	case verb == "deaths" && len(args) > 3:
		return deaths(ctx, f, args[1], args[2:])
	case verb == "moves" && len(args) > 3:
		return moves(ctx, f, args[1], args[2], args[3], args[4:])
	case verb == "starts" && len(args) > 2:
		return starts(ctx, f, args[1], args[2:])
	case verb == "calm":
		return f.Calm(ctx, args[1:], *calm)
	case verb == "drain":
		return f.Drain(ctx, args[1:], *doomed, *calm)
	case verb == "endure":
		return f.Endure(ctx, args[1:], *calm, *period)
	case verb == "storm":
		acks, figures, err := f.Storm(ctx, args[2:], *label)
		data, failed := json.Marshal(acks)
		return figures, errors.Join(err, failed, os.WriteFile(args[1], data, 0o600))
	case verb == "restore" && len(args) == 2:
		var acks []bench.Ack
		data, err := os.ReadFile(args[1])
		if err == nil {
			err = json.Unmarshal(data, &acks)
		}
		if err != nil {
			return nil, err
		}
		return f.Restore(ctx, acks)
	}
	return nil, errUsage
}
