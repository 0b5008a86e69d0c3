// Package sandbox builds the namespaces, root and filter that an actor runs in.
//
// An actor is root in a user namespace with a range of host ids of its own. Its
// root is [Config.Root] through an idmapped mount, so files there carry the ids
// that the actor sees, whatever the host. The host's system directories show
// through overlays whose upper layers are in Root too.
//
// Starting takes two short-lived copies of this program, which never reach
// its main function. The builder is root on the host and assembles the mounts in a
// private namespace. Its child, born in the actor's namespaces, enters that root,
// installs the filter and executes [Config.Init]. The builder then exits, so init
// is nobody's child and outlives the process that started it.
package sandbox
