package export

import (
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// fill leaves no field of v empty.
func fill(v reflect.Value) {
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1, 0)))
	case v.Type() == reflect.TypeFor[json.RawMessage]():
		v.SetBytes([]byte("1"))
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field)
			}
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(reflect.Zero(v.Type().Key()), reflect.Zero(v.Type().Elem()))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf('1').Convert(v.Type()))
	}
}

func TestAHeaderOfVersion6HasOnlyItsFields(t *testing.T) {
	known := strings.Fields(`
		version spec name args env ports interval sooner memory disk image idle_after wake_at durable_replies durable_connections cpus lifetime expires
		labels suspend_at_expiry outbound allow hosts shared seeded url_secret request_id first_name generation cut_at needs footprint limit afresh id build
		source config entrypoint cmd dir user manifest key offset length sum key_id disk_size size stored files template`)
	var h Header
	fill(reflect.ValueOf(&h).Elem())
	h.Version = 6
	for _, field := range regexp.MustCompile(`"(\w+)":`).FindAllSubmatch(must(h.encode()), -1) {
		if !slices.Contains(known, string(field[1])) {
			t.Errorf("version 6 would refuse the field %s", field[1])
		}
	}
}
