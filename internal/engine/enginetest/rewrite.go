package enginetest

import "github.com/fxamacker/cbor/v2"

// Rewrite changes a field of the last committed cut's state, as if another host or release had saved it.
func Rewrite[T any](a *Actor, field string, change func(*T)) {
	a.t.Helper()
	var fields map[string]cbor.RawMessage
	var value T
	a.must(cbor.Unmarshal(a.Last.State, &fields))
	a.must(cbor.Unmarshal(fields[field], &value))
	change(&value)
	var err error
	fields[field], err = cbor.Marshal(value)
	a.must(err)
	a.Last.State, err = cbor.Marshal(fields)
	a.must(err)
}
