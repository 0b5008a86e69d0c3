package cputime

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAStaticProgramOnMuslIsReadByItsOwnErrno(t *testing.T) {
	program := filepath.Join(t.TempDir(), "program")
	build := exec.Command("gcc", "-static", "-nostdlib", "-x", "assembler", "-o", program, "-")
	build.Stdin, build.Stderr = strings.NewReader(`
.macro function name
.globl \name; .type \name, @function; .size \name, 1f-\name; \name:
.endm
function _start; ret; 1:
function times; mov $100, %eax; syscall; ret; 1:
function __errno_location; endbr64; mov %fs:0, %rax; add $0x34, %rax; ret; 1:
`), os.Stderr
	if err := build.Run(); err != nil {
		t.Fatal(err)
	}
	if o := ReadStatic(program); !o.Reads || o.library.errno != 0x34 {
		t.Errorf("got %+v", o)
	}
}
