// Package recovery mends snapshots after the store has lost writes, and keeps earlier decisions from taking effect afterwards.
//
// A recovery marks every head (see [heads.Table.Mark]), raises the guards and announces its name. It then pins again what forks read,
// and skips the numbers that lost commits may have used. Package rescue runs these steps. There are no locks.
package recovery
