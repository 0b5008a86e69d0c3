#!/bin/bash
# make -j and git. Every build must equal the first, and the repository must verify.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

git init -q work
cd work
git config user.name test
git config user.email test@example.invalid
cp ../Makefile .
for i in {1..16}; do printf '#include <stdio.h>\nint f%d(int x) { return printf("%%d", x * %d); }\n' "$i" "$i" >"f$i.c"; done
git add .
git commit -qm start
build() {
  git clean -qfdx
  make -s -j4
  sum=$(cat ./*.o all.a all.so | sha256sum)
  same "$sum" "${first:=$sum}"
  echo "$lap" >>history
  git add history
  git commit -qm "$lap"
  ((lap % 5)) || git gc -q
  same "$(git rev-list --count HEAD)" $((lap + 1))
  sleep 0.3
}
laps build
git fsck --strict
same "$(git show HEAD:history)" "$(seq "$lap")"
