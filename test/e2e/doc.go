// Package e2e tests Stet as its users meet it: the real binary, on a local cluster
// of separate processes, with real programs as actors.
package e2e
