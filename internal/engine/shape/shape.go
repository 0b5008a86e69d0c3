// Package shape reduces saved state to the kinds of thing in it.
//
// A trait is a field that is set, reached by some path through the state's types, in some context. It leaves out ids,
// addresses, names, times and contents, so a program that keeps doing the same sort of work soon has no new one. The
// fields are found by reflection, and one that is added to the state is a trait from then on.
package shape

import (
	"hash/maphash"
	"math/bits"
	"reflect"
	"sync"
)

// A Shape has the magnitude of each trait: 1, and one more for each doubling of a count or a size beyond the small,
// or for each thing of an exact count.
type Shape map[Context]int

// A Context identifies a trait, and what lies below it. The zero value is the top. It means nothing to another process.
type Context uint64

var seed = maphash.MakeSeed()

// With returns the context that key makes of c.
func With[K comparable](c Context, key K) Context {
	return Context(maphash.Comparable(seed, struct {
		Context
		key K
	}{c, key}))
}

// Up to these, a count of things, a count of bytes in the state, and the size of an object are small.
const fewThings, fewBytes, smallSize = 32, 128 << 10, 16 << 20

// Add notes the traits of v, in a context.
func (s Shape) Add(c Context, v any) { s.add(c, reflect.ValueOf(v), whetherSet) }

// AddCount notes that a context has n things.
func (s Shape) AddCount(c Context, n int) { s.note(c, uint64(n)/fewThings) }

// AddExact is like AddCount for things on which the kernel has a limit, so that one more can fail a restore.
func (s Shape) AddExact(c Context, n int) {
	if n > 0 {
		s[c] = max(s[c], n)
	}
}

func (s Shape) note(c Context, multiple uint64) { s[c] = max(s[c], 1+bits.Len64(multiple)) }

func (s Shape) add(c Context, v reflect.Value, how reading) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			s.note(c, 0)
			s.add(c, v.Elem(), how)
		}
	case reflect.Struct:
		for _, f := range fieldsOf(v.Type()) {
			s.add(With(c, f.index), v.Field(f.index), f.how)
		}
	case reflect.Map:
		if v.Len() > 0 {
			s.AddCount(c, v.Len())
		}
		for key, value := range v.Seq2() {
			if how == byValue {
				s.add(With(c, key.Interface()), value, how)
			} else {
				s.add(c, value, how)
			}
		}
	case reflect.Slice, reflect.Array:
		if v.Len() == 0 {
			return
		} else if v.Type().Elem().Kind() == reflect.Uint8 {
			s.note(c, uint64(v.Len())/fewBytes)
			return
		}
		s.AddCount(c, v.Len())
		for i, element := 0, With(c, -1); i < v.Len(); i++ {
			s.add(element, v.Index(i), how)
		}
	default:
		switch {
		case how == byValue:
			s.note(With(c, v.Interface()), 0)
		case v.IsZero():
		case how == bySize && v.CanUint():
			s.note(c, v.Uint()/smallSize)
		case how == bySize && v.CanInt():
			s.note(c, uint64(v.Int())/smallSize)
		default:
			s.note(c, 0)
		}
	}
}

// Beyond returns the traits that known lacks, or has with a smaller magnitude.
func (s Shape) Beyond(known Shape) Shape {
	beyond := Shape{}
	for c, magnitude := range s {
		if magnitude > known[c] {
			beyond[c] = magnitude
		}
	}
	return beyond
}

// A reading says what counts of a field.
type reading int

const (
	whetherSet reading = iota
	byValue            // It is one of a few choices, or a setting.
	bySize
	ignored // It changes as a program computes, and a restore only copies it.
)

// readings has, by their names, the fields of which something else counts than whether they are set.
var readings = map[string]reading{
	"Kind": byValue, "Type": byValue, "Class": byValue, "Family": byValue, "Protocol": byValue, "Phase": byValue,
	"Level": byValue, "Stop": byValue, "Clock": byValue, "Notify": byValue, "Policy": byValue, "Seals": byValue,
	"Shares": byValue, "Denied": byValue, "Settings": byValue, "SecureBits": byValue,
	"Size": bySize,
	"Regs": ignored, "Extended": ignored, "Past": ignored, "Recent": ignored, "Layout": ignored, "Actions": ignored,
	"Mask": ignored, "Atime": ignored, "Mtime": ignored, "Times": ignored, "ClearTid": ignored, "RobustList": ignored,
	"Spilled": ignored, "Stranded": ignored, "Owed": ignored, "Behind": ignored,
}

type field struct {
	index int
	how   reading
}

var fields sync.Map // of each type, as fieldsOf returns them

func fieldsOf(t reflect.Type) []field {
	if known, ok := fields.Load(t); ok {
		return known.([]field)
	}
	var list []field
	for i := range t.NumField() {
		if f := t.Field(i); f.IsExported() && readings[f.Name] != ignored {
			list = append(list, field{i, readings[f.Name]})
		}
	}
	fields.Store(t, list)
	return list
}
