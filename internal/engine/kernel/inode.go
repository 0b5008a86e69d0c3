package kernel

import "sync"

var linkableFlag = sync.OnceValues(func() (uint64, bool) {
	return Enumerator("I_LINKABLE", "inode_state_flags_enum", "inode_state_flags_t")
})

// MayBeLinked tells an inode from O_TMPFILE from one that also had O_EXCL, as most have. In doubt it says true.
func (r *Reader) MayBeLinked(inode uint64) bool {
	flag, known := linkableFlag()
	state := r.Field("inode", inode, "i_state")
	return !known || r.Err != nil || state&flag != 0
}
