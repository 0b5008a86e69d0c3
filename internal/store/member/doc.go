// Package member keeps track of which nodes make up a store.
//
// A [View] finds or founds the store, adopts newer rosters, and learns by gossip which replicas each member has,
// how full it is and whether its disk hangs. A [Registrar] changes the roster. Package roster makes the decisions.
//
// Lock order: gossip.adopting, View.rosterMu, gossip.mu.
package member
