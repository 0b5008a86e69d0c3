package mounts

import (
	"cmp"
	"slices"
)

// ownMounts are those of the actor's own namespace, which a restore finds in place.
type ownMounts struct {
	root   *ownMount
	byRoot map[uint64]*ownMount
	supers map[uint64]bool
	// toRoot has the mount points that lead from the namespace's first mount to the actor's root. The mounts on
	// that way can have others beside them, as those that the host's initramfs has left.
	toRoot []uint64
}

// An ownMount is one that a path leads to.
type ownMount struct {
	mount
	path string
	// children are by their mount points, and each is the last of so many that lie on one another.
	children map[uint64]*ownMount
	stacked  int
}

func (t *Table) ownMounts() *ownMounts {
	if t.own != nil {
		return t.own
	}
	t.own = &ownMounts{byRoot: map[uint64]*ownMount{}, supers: map[uint64]bool{}}
	var add func(m mount, path string) *ownMount
	add = func(m mount, path string) *ownMount {
		o := &ownMount{path: path, children: map[uint64]*ownMount{}}
		for more := true; more; m, more = t.mountOn(m, m.root) {
			o.mount, o.stacked = m, o.stacked+1
		}
		t.own.byRoot[o.root], t.own.supers[o.super] = o, true
		for _, child := range t.childrenOf(o.mount) {
			if !t.showsStart(child) {
				o.children[child.point] = add(child, path+t.path(o.root, child.point))
			}
		}
		return o
	}
	directories := t.Field("task_struct", t.FindTask(t.sb.Pid()), "fs")
	root := t.mountAt(t.Container("mount", "mnt", t.Field("fs_struct", directories, "root.mnt")))
	for m := root; m.parent != m.address && m.parent != 0; m = t.mountAt(m.parent) {
		t.own.toRoot = slices.Insert(t.own.toRoot, 0, m.point)
	}
	t.own.root = add(root, "")
	return t.own
}

// mountOn returns the mount on one of m's entries, or else m and false.
func (t *Table) mountOn(m mount, point uint64) (mount, bool) {
	for _, child := range t.childrenOf(m) {
		if child.point == point {
			return child, true
		}
	}
	return m, false
}

// implied returns the actor's own mount of which m is a copy, if its parent shows a part of origin. It then
// passes over the copies of those which that one hides. Otherwise it returns m and nil.
func (t *Table) implied(origin *ownMount, m mount) (mount, *ownMount) {
	if origin == nil || origin.children[m.point] == nil || m.flags&locked == 0 {
		return m, nil
	}
	own, top := origin.children[m.point], m
	for range own.stacked - 1 {
		top, _ = t.mountOn(top, top.root)
	}
	if top.root != own.root {
		return m, nil
	}
	return top, own
}

// originOf returns the actor's own mount whose root is nearest above a dentry, or nil.
func (t *Table) originOf(dentry uint64) *ownMount {
	origin := t.ownMounts().byRoot[dentry]
	for e := range t.above(0, dentry) {
		origin = cmp.Or(origin, t.own.byRoot[e.parent])
	}
	return origin
}
