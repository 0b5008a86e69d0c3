package config

import (
	"iter"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/stet-run/stet/internal/base/pki"
)

// settingsOf gives the index in [File] and the key of each of a role's settings.
func settingsOf(role pki.Role) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for field := range reflect.TypeFor[File]().Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			if slices.Contains(strings.Fields(field.Tag.Get("for")), string(role)) && !yield(field.Index[0], key) {
				return
			}
		}
	}
}

// Flags adds a role's flags to set. Once they are parsed, override puts those
// that were given in place of a file's values.
func Flags(set *pflag.FlagSet, role pki.Role) (override func(*File)) {
	given := reflect.ValueOf(new(File)).Elem()
	for i, name := range settingsOf(role) {
		help := given.Type().Field(i).Tag.Get("help")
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
		for i, name := range settingsOf(role) {
			if set.Changed(name) {
				reflect.ValueOf(f).Elem().Field(i).Set(given.Field(i))
			}
		}
	}
}
