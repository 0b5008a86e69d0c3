package index

import (
	"encoding/json"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// This file encrypts the parts of values that may hold secrets. The rest stays JSON.

// A storedActor is a record as etcd has it. Private, if set, is its privateActor, encrypted.
type storedActor struct {
	placement.Record
	Private []byte `json:"private,omitempty"`
	// RestartArgs has those of a long Restart that is not encrypted, in CBOR. JSON takes up to six bytes for one,
	// and etcd has no room for two commands of that size.
	RestartArgs []byte `json:"restart_args,omitempty"`
}

func decodeActor(value []byte) (a storedActor, err error) {
	if err = json.Unmarshal(value, &a); err == nil && a.Restart != nil && a.RestartArgs != nil {
		err = cbor.Unmarshal(a.RestartArgs, &a.Restart.Args)
	}
	return a, err
}

type privateActor struct {
	Args      []string      `json:"args,omitempty"`
	URLSecret string        `json:"url_secret,omitempty"`
	Restart   *spec.Restart `json:"restart,omitempty"`
	Inject    []string      `json:"inject,omitempty"`
}

// A storedRequest is an entry as etcd has it. Private, if set, is its answer, encrypted.
type storedRequest struct {
	ledger.Entry
	Private []byte `json:"private,omitempty"`
}

// encrypt returns what to store for the value of a write. The cipher may be nil.
func encrypt(cipher *keyring.Cipher, value any) any {
	if r, ok := value.(*placement.Record); ok && cipher == nil && r.Restart != nil && r.Restart.Long() {
		a := storedActor{Record: *r}
		a.RestartArgs, _ = cbor.Marshal(r.Restart.Args) // Strings always encode.
		a.Restart = new(*r.Restart)
		a.Restart.Args = nil
		return a
	}
	if cipher == nil {
		return value
	}
	hide := func(private any) []byte {
		plain, _ := cbor.Marshal(private) // It is of plain fields.
		return cipher.Encrypt(nil, plain)
	}
	switch v := value.(type) {
	case *placement.Record:
		a := storedActor{Record: *v, Private: hide(privateActor{v.Spec.Args, v.Spec.URLSecret, v.Restart, v.Spec.Inject})}
		a.Spec.Args, a.Spec.URLSecret, a.Restart, a.Spec.Inject = nil, "", nil, nil
		return a
	case ledger.Entry:
		if answer := v.Answer; answer != nil {
			v.Answer = nil
			return storedRequest{v, hide(answer)}
		}
	}
	return value
}

func decrypt(cipher *keyring.Cipher, stored []byte, private any) error {
	if cipher == nil {
		return keyring.ErrNoKey
	}
	plain, err := cipher.Decrypt(nil, stored)
	if err != nil {
		return err
	}
	return cbor.Unmarshal(plain, private)
}

func (x *Contents) addActor(cipher *keyring.Cipher, value []byte) error {
	a, err := decodeActor(value)
	if err != nil {
		return err
	}
	if a.Private != nil {
		var p privateActor
		if err := decrypt(cipher, a.Private, &p); err != nil {
			return err
		}
		a.Spec.Args, a.Spec.URLSecret, a.Restart, a.Spec.Inject = p.Args, p.URLSecret, p.Restart, p.Inject
	}
	x.loaded = append(x.loaded, &a.Record)
	return nil
}

func decodeRequest(cipher *keyring.Cipher, value []byte) (ledger.Entry, error) {
	var r storedRequest
	err := json.Unmarshal(value, &r)
	if err == nil && r.Private != nil {
		err = decrypt(cipher, r.Private, &r.Answer)
	}
	return r.Entry, err
}

// plainValue returns the value of the write that has stored an actor or a request, or nil if no part of that is left to encrypt.
func plainValue(key string, stored []byte) (any, error) {
	if strings.HasPrefix(key, actorKeys) {
		a, err := decodeActor(stored)
		if err != nil || a.Private != nil {
			return nil, err
		}
		return &a.Record, nil
	}
	var e ledger.Entry
	if err := json.Unmarshal(stored, &e); err != nil || e.Answer == nil {
		return nil, err
	}
	return e, nil
}
