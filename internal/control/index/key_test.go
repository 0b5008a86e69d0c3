package index

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

const secret = "sk-the-secret"

func secretRecord(i int) *placement.Record {
	a := spec.Actor{Name: fmt.Sprint("a", i), Args: []string{"agent", secret}, URLSecret: secret}
	return &placement.Record{ID: fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15), Spec: a, Phase: placement.Running}
}

// leadWith returns the writer of a new term, whose controller has the keys and uses the last.
func leadWith(t testing.TB, db *DB, keys ...keyring.Key) (*Writer, *Contents) {
	db.config.Keys = keyring.NewCluster(keys...)
	w := &Writer{db: db}
	x, err := w.Load(t.Context())
	if must(t, err); len(keys) > 0 {
		must(t, db.config.Keys.Use(keys[len(keys)-1].ID()))
		must(t, w.Rewrap(t.Context()))
	}
	return w, x
}

func TestEtcdHoldsNoSecretAndALeaderReadsThemAllUnderTheNextKey(t *testing.T) {
	ctx, db := openAlone(t)
	first, next := keyring.NewKey(1), keyring.NewKey(2)
	records, answer := map[string]*placement.Record{}, &ledger.Answer{Body: []byte(secret)}
	fill := func(w *Writer) {
		var writes []Write
		for range 200 {
			r := secretRecord(len(records))
			r.Restart, records[r.ID] = &spec.Restart{Args: []string{secret}, Rests: true}, r
			writes = append(writes, Decision(placement.Write{Actor: r}), PutRequest(ledger.Entry{Key: r.ID, Answer: answer}, false))
		}
		must(t, w.Commit(ctx, writes))
	}
	w, _ := leadWith(t, db)
	fill(w)
	w, _ = leadWith(t, db, first)
	must(t, w.Commit(ctx, []Write{PutVersion(version.Oldest)}))
	must(t, w.EncryptAll(ctx))
	fill(w)
	leadWith(t, db, first, next)

	all, err := db.etcd.Get(ctx, "/", clientv3.WithPrefix())
	must(t, err)
	for _, kv := range all.Kvs {
		if value := string(kv.Value); strings.Contains(value, secret) || strings.Contains(value, base64.StdEncoding.EncodeToString(answer.Body)) {
			t.Fatalf("%s is %s", kv.Key, value)
		}
	}
	w, x := leadWith(t, db, next)
	entries, err := w.LoadRequests(ctx)
	if must(t, err); len(x.Actors) != len(records) || len(entries) != len(records) {
		t.Fatalf("it has %d actors and %d requests", len(x.Actors), len(entries))
	}
	for i, r := range x.Actors {
		if !reflect.DeepEqual(&r, records[r.ID]) || !reflect.DeepEqual(entries[i].Answer, answer) {
			t.Fatalf("it has %+v and %+v", r, entries[i])
		}
	}
	db.config.Keys = keyring.NewCluster(first)
	if _, err := (&Writer{db: db}).Load(ctx); !errors.Is(err, keyring.ErrNoKey) {
		t.Errorf("with only the retired key: %v", err)
	}
}

func TestVersion5ReadsEveryRecordUntilTheIndexShutsItOut(t *testing.T) {
	ctx, db := openAlone(t)
	r := secretRecord(1)
	leadWith(t, db, keyring.NewKey(1))
	w, _ := leadWith(t, db, keyring.NewKey(2)) // Version 5 has changed the key.
	must(t, w.Commit(ctx, []Write{Decision(placement.Write{Actor: r})}))
	must(t, w.EncryptAll(ctx))
	stored, err := db.etcd.Get(ctx, actorKeys+r.ID)
	must(t, err)
	var known placement.Record
	if must(t, json.Unmarshal(stored.Kvs[0].Value, &known)); !reflect.DeepEqual(&known, r) {
		t.Errorf("version 5 reads %+v", known)
	}

	must(t, w.Commit(ctx, []Write{PutVersion(version.Current + 1)}))
	members, err := db.etcd.Get(ctx, memberKeys, clientv3.WithPrefix())
	if must(t, err); len(members.Kvs) != 1 || json.Unmarshal(members.Kvs[0].Value, &Member{}) == nil {
		t.Errorf("version 5 can load the members %v", members.Kvs)
	}
	if _, err := (&Writer{db: db}).Load(ctx); err == nil {
		t.Error("this build loads the index of a later one")
	}
}

// BenchmarkLoad is time in which a new leader of 150,000 actors grants no lease.
func BenchmarkLoad(b *testing.B) {
	for name, keys := range map[string][]keyring.Key{"plain": nil, "encrypted": {keyring.NewKey(1)}} {
		b.Run(name, func(b *testing.B) {
			ctx, db := openAlone(b)
			w, _ := leadWith(b, db, keys...)
			must(b, w.Commit(ctx, []Write{PutVersion(version.Current)}))
			writes := make([]Write, 150_000)
			for i := range writes {
				writes[i] = Decision(placement.Write{Actor: secretRecord(i)})
			}
			for must(b, w.Commit(ctx, writes)); b.Loop(); {
				leadWith(b, db, keys...)
			}
		})
	}
}
