#!/bin/bash
# cargo builds and tests a crate after each edit.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

export CARGO_BUILD_JOBS=2 CARGO_NET_OFFLINE=true
cargo new -q --vcs none sums
cd sums
build() {
  cat >src/main.rs <<SOURCE
fn sum() -> u64 { std::thread::spawn(|| (1..=$lap).sum()).join().unwrap() }
fn main() { println!("{}", sum()) }
#[test] fn adds() { assert_eq!(sum(), $((lap * (lap + 1) / 2))) }
SOURCE
  cargo test -q >/dev/null
  same "$(cargo run -q)" $((lap * (lap + 1) / 2))
  sleep 0.5
}
laps build
