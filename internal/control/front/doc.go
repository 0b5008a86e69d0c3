// Package front is what every controller does with a call, whether or not it leads.
//
// [Handler] finds out who calls, refuses what that role may not call, holds a tenant to its share of the controller and to its
// own actors, and routes the call. A [Link] passes those that are the leader's on to it, workers' renewals in batches.
// A [Voter] answers their heartbeats. No lock is held while another is taken.
package front
