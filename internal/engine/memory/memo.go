package memory

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// The kernel counts each time that an address space is locked for a change to its mappings. While that count
// stands, a cut takes the mappings and the layout from the last one. See journal/cheap-cuts.md.

// A stamp is what the kernel's memory shows of an address space. The zero value shows nothing.
type stamp struct {
	id     uint64 // No other address space has had it since the boot.
	fields []byte // All that a memo depends on.
	exe    fileref.Place
}

// A memo is what a cut has read of an address space, apart from its pages.
type memo struct {
	stamp
	layout   Layout
	settings Settings
	vmas     []vma
	// bare has the addresses of the private mappings that have never had a page of their own. A fault changes that without the lock.
	bare []uint64
}

type stampView struct {
	*kernel.Query
	id, fields, exe kernel.Column
	mapping         *kernel.Kind
	lineage         kernel.Member
}

// stamps is nil on a host that does not show them.
var stamps = sync.OnceValue(func() *stampView {
	v := &stampView{Query: kernel.NewQuery("task_struct")}
	v.id, v.exe = v.Add("mm.context.ctx_id"), v.Add("mm.exe_file.f_path.mnt", "mm.exe_file.f_path.dentry")
	v.fields = v.Add("mm.mm_lock_seq", "mm.map_count", "mm.flags", "mm.def_flags", "mm.start_code", "mm.end_code", "mm.start_data", "mm.end_data",
		"mm.start_brk", "mm.brk", "mm.start_stack", "mm.arg_start", "mm.arg_end", "mm.env_start", "mm.env_end", "mm.saved_auxv")
	var err error
	v.mapping, err = kernel.NewKind("vm_area_struct", map[string]*kernel.Member{"anon_vma": &v.lineage})
	if in, _ := hostInspector(); in == nil || errors.Join(err, v.Prepare()) != nil {
		return nil
	}
	return v
})

// Warm does the work that is too slow for a pause, and is needed once in a process.
func Warm() { stamps() }

func stampOf(p *tracee.Process) stamp {
	return stampAt(p.Threads[0].Address())
}

// spaceID returns the id in the stamp of a running process, without waiting for any lock.
func spaceID(pid pidns.HostPID) uint64 {
	var r kernel.Reader
	if task := r.FindTask(pid); r.Err == nil {
		return stampAt(task).id
	}
	return 0
}

func stampAt(task uint64) stamp {
	var r kernel.Reader
	v := stamps()
	if v == nil || task == 0 {
		return stamp{}
	}
	row := r.Row(v.Query, task, nil) // It is zero after an error.
	return stamp{row.Number(v.id), row.Bytes(v.fields), fileref.Place{row.Word(v.exe, 0), row.Word(v.exe, 1)}}
}

// recall takes a part's mappings and layout from its space's memo, and reports whether that still holds.
func (pt *part) recall() bool {
	m := &pt.memo
	if pt.stamp.id == 0 || m.id != pt.stamp.id || !bytes.Equal(m.fields, pt.stamp.fields) {
		return false
	}
	var r kernel.Reader
	var touched bool
	r.Gather(stamps().mapping, m.bare, func(_ int, c kernel.Copy) { touched = touched || c.Number(stamps().lineage) != 0 })
	if touched || r.Err != nil {
		return false
	}
	for i := range m.vmas {
		m.vmas[i].Description, m.vmas[i].Lineage = 0, 0
	}
	pt.vmas, pt.state.Layout, pt.state.Settings = m.vmas, m.layout, m.settings
	return true
}

// remember makes a memo of what has been read since the part's stamp.
func (pt *part) remember(p *tracee.Process) {
	recycle(pt.memo.vmas)
	pt.memo = memo{pt.stamp, pt.state.Layout, pt.state.Settings, pt.vmas, pt.memo.bare[:0]}
	if p.Scratch() != 0 { // The list lacks that mapping. Its removal changes the stamp, but a freeze can leave it in place.
		pt.memo.stamp = stamp{}
	}
	for i := range pt.vmas {
		if v := &pt.vmas[i]; v.Kind.private() && !v.hasPrivate {
			pt.memo.bare = append(pt.memo.bare, v.address)
		}
	}
}

// CrossCheck reads the mappings and layouts again, and returns an error if they are not as captured. It is for tests.
func (c *Pending) CrossCheck() error {
	groups := byAddressSpace(c.procs)
	for i, pt := range c.parts {
		fresh := &part{space: pt.space}
		if err := fresh.read(groups[i][0]); err != nil {
			return err
		}
		same := slices.EqualFunc(pt.vmas, fresh.vmas, func(a, b vma) bool {
			// A file is named anew at each cut. Injected code is written to the vDSO, and to scratch memory that may join its like.
			b.File, b.Description, b.path = a.File, a.Description, a.path
			if a.Flags&GrowsDown != 0 && a.hasPrivate && len(groups[i][0].Reserved()) > 0 { // Scratch memory that is split off a stack leaves that a new structure.
				b.address = a.address
			}
			return a == b || (a.Kind == Special || a.Kind == Anonymous && a.Prot&unix.PROT_EXEC != 0) && a.Mapping == b.Mapping
		})
		if !same || !reflect.DeepEqual(pt.state.Layout, fresh.state.Layout) || pt.state.Settings != fresh.state.Settings {
			return fmt.Errorf("cross-check: pid %d has the mappings %+v, and when read again %+v", pt.state.Pids[0], pt.vmas, fresh.vmas)
		}
	}
	return nil
}
