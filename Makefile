# Actors need root on their host, and so do the demo and the tests.
ROOT := $(if $(filter 0,$(shell id -u)),,sudo --preserve-env env "PATH=$$PATH")
export CGO_ENABLED := 0

PREFIX ?= /usr/local

.PHONY: build install dist demo test lint setup

build:
	go build -trimpath -o bin/stet ./cmd/stet

install: build
	$(ROOT) install -D bin/stet $(PREFIX)/bin/stet

dist: setup build
	scripts/package.sh bin/stet dist

setup:
	$(ROOT) scripts/setup.sh

demo: setup build
	$(ROOT) scripts/demo.sh

# Most packages start processes of their own, so each gets about four cores.
test: setup build
	$(ROOT) go test -p $$(( ($$(nproc) + 3) / 4 )) -timeout 40m ./...

lint:
	$(ROOT) scripts/setup.sh lint
	scripts/lint.sh
