// Package request makes a call safe to repeat, and tells its caller whether to.
//
//   - A [Start] says when a call began, and which of its attempts a request is.
//   - A [Book] has the leader's calls take effect once, by their request ids.
//   - A [Binding] keeps a call on commands, files or logs to one actor. That actor keeps their request ids, so that a failover forgets exactly those which it undoes.
//   - The errors of this package say whether a refusal is final.
//
// It knows nothing of the scheduler.
package request
