package index

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestTheRestartOfTheLongestCommandFitsInTheIndex(t *testing.T) {
	ctx, db := openAlone(t)
	for _, keys := range [][]keyring.Key{nil, {keyring.NewKey(1)}} {
		for _, args := range [][]string{{strings.Repeat("\x01", spec.MaxCommand-1)}, slices.Repeat([]string{"<"}, spec.MaxCommand/2), append([]string{"a"}, make([]string, spec.MaxCommand-2)...)} {
			must(t, spec.ValidateCommand(args, nil))
			r := secretRecord(1)
			r.Spec.Args, r.Restart = args, &spec.Restart{Args: args}
			w, _ := leadWith(t, db, keys...)
			must(t, w.Commit(ctx, []Write{Decision(placement.Write{Actor: r})}))
			if _, x := leadWith(t, db, keys...); len(x.Actors) != 1 || !reflect.DeepEqual(&x.Actors[0], r) {
				t.Fatalf("the record with %d arguments has not come back", len(args))
			}
		}
	}
}

func TestARecordThatEtcdRefusesIsLeftToItsHead(t *testing.T) {
	ctx, db := openAlone(t)
	for name, spoil := range map[string]func(*placement.Record){
		"too large":     func(r *placement.Record) { r.Spec.Image = strings.Repeat("x", 3<<20) },
		"not encodable": func(r *placement.Record) { r.Spec.Expires = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC) },
	} {
		w, _ := leadWith(t, db)
		before, refused, after := secretRecord(1), secretRecord(2), secretRecord(3)
		must(t, w.Commit(ctx, []Write{Decision(placement.Write{Actor: refused}), PutComplete()}))
		spoil(refused)
		must(t, w.Commit(ctx, []Write{
			Decision(placement.Write{Actor: before}), PutRequest(ledger.Entry{Key: "call", Mark: &ledger.Mark{}}, true),
			Decision(placement.Write{Actor: refused}), Decision(placement.Write{Actor: after}),
		}))
		must(t, w.Commit(ctx, []Write{PutComplete()})) // As at the end of a rebuild that was under way.
		_, x := leadWith(t, db)
		if x.Complete || len(x.Actors) != 2 || slices.ContainsFunc(x.Actors, func(r placement.Record) bool { return r.ID == refused.ID }) {
			t.Errorf("%s: complete is %v, with %d records", name, x.Complete, len(x.Actors))
		}
	}
}

// An overloaded refuses its first transaction, as gRPC's servers and proxies may.
type overloaded struct {
	clientv3.KV
	refused bool
}

func (o *overloaded) Txn(ctx context.Context) clientv3.Txn {
	if o.refused {
		return o.KV.Txn(ctx)
	}
	o.refused = true
	return refusedTxn{}
}

type refusedTxn struct{ clientv3.Txn }

func (r refusedTxn) If(...clientv3.Cmp) clientv3.Txn  { return r }
func (r refusedTxn) Then(...clientv3.Op) clientv3.Txn { return r }
func (refusedTxn) Commit() (*clientv3.TxnResponse, error) {
	return nil, status.Error(codes.ResourceExhausted, "server temporarily out of resources")
}

func TestAnOverloadOfEtcdDeletesNoRecord(t *testing.T) {
	ctx, db := openAlone(t)
	w, _ := leadWith(t, db)
	write := []Write{Decision(placement.Write{Actor: secretRecord(1)})}
	must(t, w.Commit(ctx, write))
	db.etcd.KV = &overloaded{KV: db.etcd.KV}
	if w.Commit(ctx, write) == nil {
		t.Error("a write that etcd has refused has passed")
	}
	if _, x := leadWith(t, db); len(x.Actors) != 1 {
		t.Errorf("%d records are left", len(x.Actors))
	}
}

func TestTheMarksOfADrainOfTheWholeFleetFit(t *testing.T) {
	ctx, db := openAlone(t)
	const workers, actors = 2000, 80
	var writes []Write
	for i := range workers {
		mark := &ledger.Mark{Residents: map[string]uint64{}}
		for j := range actors {
			mark.Residents[secretRecord(i*actors+j).ID] = 1000
		}
		writes = append(writes, PutRequest(ledger.Entry{Key: fmt.Sprint("drain/", i), Mark: mark}, true))
	}
	w, _ := leadWith(t, db)
	must(t, w.Commit(ctx, writes))
	entries, err := w.LoadRequests(ctx)
	if must(t, err); len(entries) != workers {
		t.Errorf("%d marks are stored", len(entries))
	}
}
