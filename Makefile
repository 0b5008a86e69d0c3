# Actors need root on their host, and so do the demo and the tests.
ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env env "PATH=$$PATH")
export CGO_ENABLED := 0
# With the same flags everywhere, the tests reuse what the build has compiled.
export GOFLAGS += -trimpath

PREFIX ?= /usr/local

.PHONY: build install dist demo test test-long test-race test-kernels test-kubernetes test-seaweedfs test-turn test-known lint setup

build:
	go build -o bin/stet ./cmd/stet

install: build
	$(ROOT) install -D bin/stet $(PREFIX)/bin/stet

bin/stet-kube: build
	go build -o $@ ./cmd/stet-kube

dist: bin/stet-kube
	$(ROOT) scripts/setup.sh dist
	$(ROOT) scripts/image.sh "$$(scripts/package.sh bin/stet dist | grep 'deb$$')" bin/stet-kube

setup:
	$(ROOT) scripts/setup.sh

demo: setup build
	$(ROOT) scripts/demo.sh

# Most packages start processes of their own, so each gets about four cores. Vetting is left to lint.
TEST := $(ROOT) env "STET_BINARY=$(CURDIR)/bin/stet" go test -count 1 -vet=off -p $$(( ($$(nproc) + 3) / 4 )) -timeout 40m
LONG := ./test/e2e ./test/check ./test/clustertest ./test/sim ./test/fidelity/... ./test/manual ./test/kubernetes ./sdk ./internal/engine/memory ./internal/engine/fds/... ./internal/engine/sockets
# These test device numbers, which any other test's mount can take, and hold the machine's lock on them for seconds.
ALONE := ./internal/host/devnum ./internal/host/sandbox
# Of the long suites, these tests of the main job are in the usual run.
MAIN_JOB := '^Test(ADrainedHostCanLoseItsPowerAtOnce|ActorsOutliveTheirWorkerTheirStoreAndTheCluster|ChainOfFiftyIncrementsEqualsAFullCopy|RandomOperationsMatchTheirModel|FailedCutsLoseNoPage)'

test: setup build
	$(TEST) $$(go list ./... | grep -vxF "$$(go list $(LONG) $(ALONE))")
	$(TEST) -p 1 $(ALONE)
	$(TEST) ./test/e2e ./internal/engine/memory -run $(MAIN_JOB)
	$(TEST) ./test/sim -seeds 10 -skip TestAWeek

test-long: setup build
	$(TEST) $(LONG) -skip $(MAIN_JOB)

# The race detector needs cgo. These packages are too slow under it, or their tests time the kernel.
NO_RACE := '/internal/(snapshot|store|store/(groups|roster)|control/lease|node/(sched|fence))$$'
test-race: setup build
	CGO_ENABLED=1 $(TEST) -race $$(go list ./client/... $(addprefix ./internal/,$(addsuffix /...,base snapshot store control node)) | grep -vE $(NO_RACE))

# Emulated machines are too slow for .ci/run.
test-kernels: build
	$(ROOT) scripts/setup.sh kernels
	$(ROOT) test/kernels/run.sh
	$(ROOT) test/kernels/density.sh

# It installs SeaweedFS from conda-forge, and so needs micromamba. Version 4.09 is unfit: two racing swaps can both win there.
bin/seaweedfs/bin/weed:
	micromamba create -y -q -p $(CURDIR)/bin/seaweedfs -c conda-forge 'seaweedfs>=4.18'

test-seaweedfs: setup build bin/seaweedfs/bin/weed
	$(TEST) -v ./test/e2e -run TestSeaweedFS -weed $(CURDIR)/bin/seaweedfs/bin/weed

test-kubernetes: bin/stet-kube
	$(ROOT) scripts/setup.sh kernels
	$(ROOT) test/kubernetes/run.sh

# It takes over 40 minutes, and so is not in .ci/run. TURN has its flags, such as --as-s3.
test-turn: setup build
	go build -o bin/turn ./test/turn
	$(ROOT) bin/turn $(TURN)

# Each of these must fail. KNOWN has arguments for the script.
test-known: setup build
	$(ROOT) test/known/run.sh $(KNOWN)

lint:
	$(ROOT) scripts/setup.sh lint
	scripts/lint.sh
