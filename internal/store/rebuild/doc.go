// Package rebuild starts again the groups in which most disks are lost or are copies.
//
// Any node leads the work for an admin: it takes every member's account, forces each stuck group onto its longest log,
// and deletes the objects whose bytes no node has. Those groups serve only admins until they are reopened. There are no locks.
package rebuild
