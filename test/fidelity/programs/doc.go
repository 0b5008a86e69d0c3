// Package programs tests real, unmodified programs under load through rounds of cut,
// host death and restore on a local cluster. Each is judged by its own means.
//
// A program is a directory in testdata with a main.sh, which testdata/laps.sh describes.
// A plain go test runs a few of them for two rounds. docs/fidelity.md gives the command
// for the whole suite and the packages that it needs.
package programs
