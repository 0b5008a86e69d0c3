// Package e2b holds the manual and the tests of E2B's protocol, as a cluster serves it.
package e2b
