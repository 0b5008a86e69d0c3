package reseed

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"

	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/elffile"
)

// BoringSSL and AWS-LC keep a flag in a page under MADV_WIPEONFORK, and reseed when that has been cleared. Nothing in the page tells it
// from a program's own, and the libraries are mostly built in and stripped. So their code is found by how it sets the page up: madvise
// with the advice -1, which must fail, then madvise with MADV_WIPEONFORK, and then a store of the address in a static variable.

// A FlagPointer is that variable. Both fields are offsets from where the file would begin if all of it lay as its code does.
type FlagPointer struct {
	_              struct{} `cbor:",toarray"`
	Code, Variable int64
}

// libraryTexts are in the messages of those libraries. A file without any has only borrowed their way to probe madvise.
var libraryTexts = []string{"crypto/fipsmodule/", "crypto/ube/", "OPENSSL_internal", "entropy fill failed"}

// The ways in which compilers set the third argument to each advice.
var (
	setsInvalid = []string{"\xba\xff\xff\xff\xff", "\x83\xca\xff", "\x6a\xff\x5a"}
	setsWipe    = []string{"\xba\x12\x00\x00\x00", "\x6a\x12\x5a"}
)

const (
	// probeSpan and storeSpan bound the code before and after the second advice, also without optimization.
	probeSpan, storeSpan = 64, 1024
	// mostScanned bounds the bytes that are read of one file, and mostPointers what is found there.
	mostScanned, mostPointers = 1 << 30, 16
	scanChunk                 = 1 << 20
)

// FindFlagPointers reads all that a file of code loads. It fails only if ctx ends or the file cannot be read.
func FindFlagPointers(ctx context.Context, file io.ReaderAt) ([]FlagPointer, error) {
	f, err := elffile.New(file)
	if err != nil {
		return nil, nil //nolint:nilerr // Any file can be mapped as code.
	}
	var found []FlagPointer
	isLibrary, left := false, mostScanned/scanChunk
	buffer := make([]byte, probeSpan+scanChunk+storeSpan)
	for _, p := range f.Progs {
		for at := uint64(0); p.Type == elf.PT_LOAD && int64(p.Off) >= 0 && at < p.Filesz && left > 0; at, left = at+scanChunk, left-1 {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			before := min(at, probeSpan)
			start := int64(p.Off + at - before)
			n, err := file.ReadAt(buffer[:min(before+scanChunk+storeSpan, before+min(p.Filesz-at, mostScanned))], start)
			if err != nil && err != io.EOF {
				return nil, err
			}
			chunk := buffer[:n]
			isLibrary = isLibrary || indexAny(chunk, libraryTexts) >= 0
			if p.Flags&elf.PF_X != 0 {
				found = append(found, scanCode(file, chunk, start)...)
				found = slices.Compact(found[:min(len(found), mostPointers)]) // Chunks overlap.
			}
		}
	}
	if !isLibrary {
		return nil, nil
	}
	return found, nil
}

// indexAny returns the position of the first of the patterns that data has, or -1.
func indexAny(data []byte, patterns []string) int {
	for _, pattern := range patterns {
		if at := bytes.Index(data, []byte(pattern)); at >= 0 {
			return at
		}
	}
	return -1
}

// scanCode returns the pointers that some code sets, which begins at an offset of the file.
func scanCode(file io.ReaderAt, code []byte, offset int64) (found []FlagPointer) {
	for _, pattern := range setsWipe {
		for at := 0; len(found) < mostPointers; at++ {
			next := bytes.Index(code[at:], []byte(pattern))
			if next < 0 {
				break
			}
			if at += next; !isProbe(code, at) {
				continue
			}
			if variable, ok := firstStore(file, code[at:min(at+storeSpan, len(code))], offset+int64(at)); ok {
				found = append(found, FlagPointer{Code: offset + int64(at), Variable: variable})
			}
		}
	}
	return found
}

// isProbe reports whether the function that gets MADV_WIPEONFORK at that position has just been called with the advice -1.
func isProbe(code []byte, wipe int) bool {
	from := max(wipe-probeSpan, 0)
	invalid := indexAny(code[from:wipe], setsInvalid)
	if invalid < 0 {
		return false
	}
	second := callTargets(code, wipe, min(wipe+probeSpan/2, len(code)))
	return slices.ContainsFunc(callTargets(code, from+invalid, wipe), func(first int64) bool { return slices.Contains(second, first) })
}

// callTargets returns what the calls in a part of code refer to: a function, or its entry in the global offset table.
func callTargets(code []byte, from, to int) (targets []int64) {
	for at := from; at+detour.JumpSize <= to; at++ {
		if code[at] == detour.Call || at > 0 && code[at-1] == 0xff && code[at] == 0x15 {
			targets = append(targets, relative(code[at+1:], int64(at+1)))
		}
	}
	return targets
}

// relative returns where an operand leads that ends its instruction, and lies at an offset.
func relative(operand []byte, offset int64) int64 {
	return offset + operandSize + int64(int32(binary.LittleEndian.Uint32(operand)))
}

// firstStore returns the first static variable that code stores a whole register in, or gets the address of from an
// accessor, as FIPS builds and those without optimization do.
func firstStore(file io.ReaderAt, code []byte, offset int64) (variable int64, ok bool) {
	const rexW, rexR, store, modeAndBase, fromRIP = 0x48, 0x04, 0x89, 0xc7, 0x05
	for at := 0; at+3+operandSize <= len(code); at++ {
		if code[at]&^rexR == rexW && code[at+1] == store && code[at+2]&modeAndBase == fromRIP {
			return relative(code[at+3:], offset+int64(at+3)), true
		}
		if code[at] != detour.Call {
			continue
		}
		if variable, ok := accessed(file, relative(code[at+1:], offset+int64(at+1))); ok {
			return variable, true
		}
	}
	return 0, false
}

// accessed returns the variable whose address is all that the function at an offset returns.
func accessed(file io.ReaderAt, function int64) (variable int64, ok bool) {
	whole := make([]byte, 24)
	n, _ := file.ReadAt(whole, function) // Bytes that only look like a call can lead anywhere.
	body := bytes.TrimPrefix(whole[:n], []byte(endBranch))
	body = bytes.TrimPrefix(body, []byte("\x55\x48\x89\xe5")) // a frame
	operand, loads := bytes.CutPrefix(body, []byte("\x48\x8d\x05"))
	if !loads || len(operand) < operandSize || !bytes.HasPrefix(bytes.TrimPrefix(operand[operandSize:], []byte{0x5d}), []byte{0xc3}) {
		return 0, false
	}
	return relative(operand, function+int64(n-len(operand))), true
}
