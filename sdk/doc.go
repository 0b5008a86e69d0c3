// Package sdk holds the tests and the benchmark of the Python and TypeScript packages
// beside it, of the API as curl calls it, and of the example agent.
package sdk
