// Package clustertest holds the tests that run controllers, workers, a gateway and
// the client together over real sockets, with a store in memory and fake actors.
package clustertest
