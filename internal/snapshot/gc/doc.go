// Package gc deletes the packs that no head needs any more, and ends the pins that forks have outgrown.
//
// Each deletion needs a [Warrant], whose lock is the only one here. A running instance's writer
// collects its own packs through this package, without listing them.
package gc
