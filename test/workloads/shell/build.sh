#!/bin/bash
# The shell agent's workspace: edit, compile, test and commit, for ever.
# What each file and the program should hold is known only to this shell's variables.
set -u
: "${FILES_MIB:=64}" "${RATE_KIB:=5120}"
bad=""
fail() { bad=${bad:-$1}; }

mkdir work project
write_file() { # NUMBER
  sums[$1]=$(perl noise.pl 16 | tee "work/$1" | cksum)
}
for ((f = 0; f < FILES_MIB; f++)); do write_file "$f"; done

git -C project init -q
git -C project config user.name agent
git -C project config user.email agent@example.invalid
git -C project config gc.autoDetach false
printf '*.o\nprogram\n' >project/.gitignore
printf 'program: main.o part0.o part1.o part2.o part3.o\n\tcc -o $@ $^\n' >project/Makefile
cat >project/main.c <<'C'
#include <stdio.h>
long part0(void), part1(void), part2(void), part3(void);
int main(void) { printf("%ld\n", part0() + part1() + part2() + part3()); }
C
edit() { # PART VALUE
  parts[$1]=$2
  printf '#include <stdlib.h>\nlong part%d(void) { return labs(%d); }\n' "$1" "$2" >"project/part$1.c"
  rm -f "project/part$1.o" project/program
}
for p in 0 1 2 3; do edit "$p" 0; done

check() {
  local sum size name
  while read -r sum size name; do
    [[ "$sum $size" == "${sums[${name#work/}]}" ]] || fail "$name is wrong"
  done < <(cksum work/*)
  [[ $(git -C project rev-list --count HEAD) == "$commits" ]] || fail "git disagrees with memory"
  git -C project fsck --no-dangling --no-progress || fail "git fsck failed"
}

commits=0 debt=0 last=${EPOCHREALTIME/./}
while :; do
  while read -r -t 0 <&8; do read -r RATE_KIB <&8; done
  if ((commits == 0 || RATE_KIB > 0)); then
    edit $((commits % 4)) $((commits + 1))
    make -s -j2 -C project || fail "the build failed"
    [[ $(project/program) == $((parts[0] + parts[1] + parts[2] + parts[3])) ]] || fail "the program disagrees with memory"
    { git -C project add -A && git -C project commit -qm "Edit $commits"; } || fail "the commit failed"
    ((++commits > 1)) || echo >&5
  else
    sleep 0.2
  fi
  now=${EPOCHREALTIME/./}
  ((debt += (now - last) * RATE_KIB / 8 / 1024, last = now, debt = debt > 16000000 ? 16000000 : debt))
  for (( ; debt >= 1000000; debt -= 1000000)); do
    f=$((SRANDOM % FILES_MIB))
    [[ $(cksum <"work/$f") == "${sums[f]}" ]] || fail "work/$f is wrong"
    write_file "$f"
  done
  if [[ -e check-wanted ]]; then
    rm check-wanted
    check
    echo "$bad" >&5
  fi
done
