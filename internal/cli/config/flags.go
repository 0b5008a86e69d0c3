package config

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/base/pki"
)

// Flags adds a role's flags to set. Once they are parsed, override puts those
// that were given in place of a file's values.
func Flags(set *pflag.FlagSet, role pki.Role) (override func(*File)) {
	given, names := reflect.ValueOf(new(File)).Elem(), map[int]string{}
	for i := range given.NumField() {
		tag := given.Type().Field(i).Tag
		if !slices.Contains(strings.Fields(tag.Get("for")), string(role)) {
			continue
		}
		name, _, _ := strings.Cut(tag.Get("yaml"), ",")
		names[i] = name
		help := tag.Get("help")
		switch value := given.Field(i).Addr().Interface().(type) {
		case *string:
			set.StringVar(value, name, "", help)
		case *bool:
			set.BoolVar(value, name, false, help)
		case *time.Duration:
			set.DurationVar(value, name, 0, help)
		case *[]string:
			set.StringSliceVar(value, name, nil, help)
		case *map[string]string:
			set.StringToStringVar(value, name, nil, help)
		default:
			set.Var(value.(pflag.Value), name, help)
		}
	}
	return func(f *File) {
		for i, name := range names {
			if set.Changed(name) {
				reflect.ValueOf(f).Elem().Field(i).Set(given.Field(i))
			}
		}
	}
}
