#!/bin/bash
# go test on packages of the standard library, compiled from an empty cache at first.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

export GOFLAGS=-p=2 GOMAXPROCS=2 GOTOOLCHAIN=local GOPROXY=off CGO_ENABLED=0
packages=(container/list strings bufio sort encoding/csv sync/atomic io/fs text/tabwriter)
one() { go test -short -vet=off -count=1 -timeout=0 "${packages[(lap - 1) % ${#packages[@]}]}"; }
laps one
