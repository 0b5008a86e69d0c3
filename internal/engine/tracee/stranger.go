package tracee

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// A program goes on being traced when it changes its user or stops being dumpable, but the kernel would not
// let its debugger attach anew. To give such a thread back, the debugger takes on its ids as the real ones,
// which touches none of its capabilities, and the thread is dumpable until the attach is over.
// One whose real, effective and saved ids differ also has them all the same for that time.

// A disguise is what a debugger needs to attach to a thread. The zero value is none.
type disguise struct {
	on, off []inject.Call
	hidden  bool // The thread is not dumpable, or will not be once it has levelled its ids.
	mixed   *mixture
}

// An identity is a thread's user and group ids.
type identity struct{ uids, gids hostproc.IDs }

// identityOf returns a thread's, as the host and its own user namespace number them.
func identityOf(tid pidns.HostPID) (outer, inner identity, err error) {
	var errs [3]error
	outer.uids, outer.gids, errs[0] = hostproc.ReadIDs(tid)
	inner.uids, errs[1] = hostproc.InnerIDs(tid, "uid_map", outer.uids)
	inner.gids, errs[2] = hostproc.InnerIDs(tid, "gid_map", outer.gids)
	return outer, inner, errors.Join(errs[:]...)
}

// mapped reports whether a call could name each of the ids.
func (i identity) mapped() bool {
	u, g := i.uids, i.gids
	return max(u.Real, u.Effective, u.Saved, u.Files, g.Real, g.Effective, g.Saved, g.Files) != hostproc.Unmapped
}

// A mixture is a thread's ids, as its user namespace numbers them, if the real, effective and saved ones differ.
type mixture struct {
	identity
	outer  identity // As the host numbers them.
	status hostproc.Status
	// A change of ids resets these.
	dumpable, parentDeath uint64
}

// commonID returns the id that all three can become. Root's keeps the capabilities.
func commonID(i hostproc.IDs) uint32 {
	if i.Effective == 0 || i.Saved == 0 {
		return 0
	}
	return i.Real
}

// An ownCall is one that the thread makes itself: its number and arguments.
type ownCall [4]uint64

// capabilitiesSize is that of the header for capset and of two of its sets. They lie in front of the parking code.
const capabilitiesSize = 8 + 2*24

func (m *mixture) capabilities() []byte {
	b := le.AppendUint64(nil, unix.LINUX_CAPABILITY_VERSION_3)
	for _, effective := range []uint64{m.status.CapPermitted, m.status.CapEffective} {
		for _, shift := range []int{0, 32} {
			for _, set := range []uint64{effective, m.status.CapPermitted, m.status.CapInheritable} {
				b = le.AppendUint32(b, uint32(set>>shift))
			}
		}
	}
	return b
}

// revealing returns the thread's calls that let its debugger attach, and hiding those that undo them.
func (l *loan) revealing(d disguise) (revealing, hiding []ownCall) {
	dumpable := func(is uint64) ownCall { return ownCall{unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, is} }
	m := d.mixed
	if m == nil {
		return []ownCall{dumpable(1)}, []ownCall{dumpable(0)}
	}
	header := l.parking - capabilitiesSize
	raise, lower := ownCall{unix.SYS_CAPSET, header, header + 8}, ownCall{unix.SYS_CAPSET, header, header + 32}
	set := func(nr uint64, ids ...uint32) ownCall {
		c := ownCall{nr}
		for i, id := range ids {
			c[1+i] = uint64(id)
		}
		return c
	}
	u, g, uid, gid := m.uids, m.gids, commonID(m.uids), commonID(m.gids)
	// A change of the effective user, or of the one for files, may change the effective capabilities.
	return []ownCall{raise, set(unix.SYS_SETRESGID, gid, gid, gid), set(unix.SYS_SETRESUID, uid, uid, uid), raise, dumpable(1)},
		[]ownCall{
			set(unix.SYS_SETRESGID, g.Real, g.Effective, g.Saved), set(unix.SYS_SETFSGID, g.Files),
			set(unix.SYS_SETRESUID, u.Real, u.Effective, u.Saved), raise, set(unix.SYS_SETFSUID, u.Files), lower,
			{unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, m.parentDeath}, dumpable(m.dumpable),
		}
}

// access returns a call of the debugger's that meets the kernel's check for an attach.
func (l *loan) access() inject.Call {
	return inject.NewCall(unix.SYS_KCMP, l.id(), l.id(), int(hostproc.AddressSpace), 0, 0)
}

// isStranger reports whether the debugger needs a disguise.
func (l *loan) isStranger() (bool, error) {
	c := l.access()
	_, err := l.debugger.Call(c.Nr, c.Args...)
	if errors.Is(err, unix.EPERM) {
		return true, nil
	}
	return false, err
}

// findDisguise returns one that it has tried on, or refuses the thread.
func (l *loan) findDisguise() (d disguise, err error) {
	beside, capable, err := l.privilege()
	switch barred := l.tracer.group.options.Barred; {
	case err != nil:
	case barred != nil && barred(l.debugger.Tid, l.Tid):
		err = Unsupported("it outside the Landlock domain that its debugger has entered")
	case capable: // Its ids do not matter.
	case beside:
		d, err = l.swapIDs()
	default:
		err = Unsupported("it in a user namespace over which its debugger has no rights")
	}
	if err != nil {
		return d, err
	}
	results, err := l.debugger.Batch(slices.Concat(d.on, []inject.Call{l.access(), inject.NewCall(unix.SYS_TKILL, l.id(), 0)}, d.off))
	for i, r := range results {
		if i == len(d.on) && errors.Is(r.Err, unix.EPERM) {
			d.hidden = true
		} else if i == len(d.on)+1 && errors.Is(r.Err, unix.EPERM) {
			return d, Unsupported("it under ids that the debugger may not signal")
		} else if r.Err != nil {
			return d, r.Err
		}
	}
	if err != nil || !d.hidden {
		return d, err
	}
	_, hiding := l.revealing(d)
	if d.mixed != nil { // It is asked which only when it is revealed.
		hiding = append(hiding, ownCall{unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1})
	}
	if slices.ContainsFunc(hiding, func(c ownCall) bool { return l.stopsOf(c) == 0 }) {
		return d, Unsupported("it undumpable or with several ids, under a seccomp filter that forbids prctl or setting those")
	}
	return d, nil
}

// privilege reports whether the debugger is in the thread's user namespace, and whether it has CAP_SYS_PTRACE over that.
func (l *loan) privilege() (beside, capable bool, _ error) {
	var r kernel.Reader
	own := r.Task(l.debugger.Tid, 0).Follow("cred", "cred")
	home, users := own.Number("user_ns"), r.Field("cred", r.Task(l.Tid, 0).Number("real_cred"), "user_ns")
	for beside = users == home; users != home && users != 0; {
		parent := r.Field("user_namespace", users, "parent")
		capable = parent == home && r.Field("user_namespace", users, "owner") == own.Number("euid")
		users = parent
	}
	capable = capable || users == home && own.Number("cap_effective")&(1<<unix.CAP_SYS_PTRACE) != 0
	if r.Err != nil {
		return false, false, hostproc.ErrGone
	}
	return beside, capable, nil
}

// swapIDs returns a disguise with the calls that give the debugger the thread's ids as its real ones, and those that undo them.
// Both must be in one user namespace.
func (l *loan) swapIDs() (d disguise, err error) {
	const keep, setUID, setGID = -1, 1 << unix.CAP_SETUID, 1 << unix.CAP_SETGID
	outer, ids, errIDs := identityOf(l.Tid)
	ownOuter, ownIDs, errOwnIDs := identityOf(l.debugger.Tid)
	status, errStatus := hostproc.ReadStatus(l.Tid)
	own, errOwn := hostproc.ReadStatus(l.debugger.Tid)
	if err = errors.Join(errIDs, errOwnIDs, errStatus, errOwn); err != nil {
		return d, err
	}
	if !outer.uids.Uniform() || !outer.gids.Uniform() {
		var r kernel.Reader
		d.mixed = &mixture{identity: ids, outer: outer, status: status, parentDeath: r.Task(l.Tid, 0).Number("pdeath_signal")}
		if r.Err != nil {
			return d, hostproc.ErrGone
		}
	}
	uid, gid, mapped := commonID(ids.uids), commonID(ids.gids), ids.mapped() && ownIDs.mapped()
	switch u, g := ownIDs.uids, ownIDs.gids; {
	case d.mixed != nil && (status.CapPermitted&(setUID|setGID) != setUID|setGID || !mapped):
		return d, Unsupported("it while its real, effective and saved ids differ, and it could not set them again")
	case status.CapPermitted&^own.CapPermitted != 0:
		return d, Unsupported("it with a capability that the debugger lacks")
	case mapped && uid == u.Real && gid == g.Real, !mapped && outer.uids.Real == ownOuter.uids.Real && outer.gids.Real == ownOuter.gids.Real:
		return d, nil
	// Any change of ids also sets those for files, and a user's could cost it its capabilities.
	case !mapped || u.Effective != 0 || own.CapEffective&(setUID|setGID) != setUID|setGID || u.Files != u.Effective || g.Files != g.Effective:
		return d, Unsupported("it under ids that the debugger cannot take on")
	}
	become := func(uid, gid uint32) []inject.Call {
		return []inject.Call{inject.NewCall(unix.SYS_SETRESUID, uid, keep, keep), inject.NewCall(unix.SYS_SETRESGID, gid, keep, keep)}
	}
	d.on, d.off = become(uid, gid), become(ownIDs.uids.Real, ownIDs.gids.Real)
	return d, nil
}

// reveal readies the thread for the attach, while the caller still traces it.
func (l *loan) reveal(d disguise) error {
	return l.tracer.group.alone(l.Thread, func() (err error) {
		if m := d.mixed; m != nil {
			m.dumpable, err = l.Call(unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
			_, written := l.Process.WriteAt(m.capabilities(), int64(l.parking-capabilitiesSize))
			m.dumpable, err = m.dumpable&1, errors.Join(err, written)
		}
		calls, _ := l.revealing(d)
		for i := 0; err == nil && i < len(calls); i++ {
			_, err = l.Call(uintptr(calls[i][0]), calls[i][1], calls[i][2], calls[i][3])
		}
		return err
	})
}

// checkHidden returns an error unless the thread has its credentials again. The debugger does not see the results of its calls.
func (l *loan) checkHidden(m *mixture) error {
	user, group, errIDs := hostproc.ReadIDs(l.Tid)
	status, err := hostproc.ReadStatus(l.Tid)
	if err = errors.Join(err, errIDs); err == nil && (identity{user, group} != m.outer || status.CapEffective != m.status.CapEffective) {
		return errors.New("it has not got its credentials back")
	}
	return err
}

// making returns the registers with which the thread makes c.
func (l *loan) making(c ownCall) unix.PtraceRegs {
	regs := l.parked(parkingCall, c[0])
	regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9 = c[1], c[2], c[3], 0, 0, 0
	return regs
}

// stopsOf returns how often that call stops for the debugger, or 0 if the thread's filters do not let it through.
func (l *loan) stopsOf(c ownCall) int {
	regs := l.making(c)
	regs.Rip, regs.Orig_rax = regs.Rip+2, regs.Rax
	switch l.filters.Judge(regs) {
	case seccomp.Allowed, seccomp.Logged:
		return 2
	case seccomp.Traced:
		return 3
	default:
		return 0
	}
}

// hideAgain returns the debugger's calls that lead the newly attached thread through those that undo reveal, and to the stop of an attach again.
func (l *loan) hideAgain(d disguise) []inject.Call {
	calls := []inject.Call{l.request(unix.PTRACE_SETOPTIONS, 0, unix.PTRACE_O_TRACESECCOMP)}
	_, hiding := l.revealing(d)
	for _, c := range hiding {
		calls = append(calls, l.request(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(new(l.making(c)))))
		for range l.stopsOf(c) {
			calls = append(calls, l.request(unix.PTRACE_SYSCALL, 0, 0), l.await(unix.WNOWAIT))
		}
	}
	stop := inject.NewCall(unix.SYS_TKILL, l.id(), unix.SIGSTOP)
	if l.Debug.Seized {
		stop = l.request(unix.PTRACE_INTERRUPT, 0, 0)
	}
	return append(calls, stop, l.request(unix.PTRACE_CONT, 0, 0), l.await(unix.WNOWAIT))
}
