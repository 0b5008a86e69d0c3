//go:build !linux

package statefile

import "os"

var replaceUnwritten = os.Rename
