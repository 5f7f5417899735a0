# make           dropsight and dropsight-agent for this machine, in bin/
# make install   the same into $(PREFIX)/bin
# make virtual   the lab in virtual time, as bin/dropsight-virtual
# make release   static binaries, Debian packages and RPMs for amd64 and arm64, in dist/

PREFIX ?= /usr/local
ARCHES ?= amd64 arm64
# A tag such as v1.2.0, or else the changelog's latest release with the commit's date and hash.
ifndef VERSION
latest := $(shell sed -n 's/^.. \([0-9][0-9.]*\)$$/\1/p' CHANGELOG.md | head -n 1)
VERSION := $(shell git describe --tags --match 'v[0-9]*' 2>/dev/null || git log -1 --date=format:%Y%m%d%H%M --format=$(latest)+%cd.%h 2>/dev/null || echo $(latest)+source)
endif
version := $(VERSION:v%=%)

build := CGO_ENABLED=0 go build -trimpath -ldflags '-s -w -X dropsight/internal/version.release=$(version)'
# The agent needs neither help templates, which keep the linker from dropping unused methods, nor HTTP/2. That is a fifth of it.
tags.dropsight-agent := -tags urfave_cli_no_template,nethttpomithttp2
names := dropsight dropsight-agent
nfpm := go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2

.PHONY: binary install virtual release

binary:
	$(foreach name,$(names),$(build) $(tags.$(name)) -o bin/ ./cmd/$(name) &&) true

install: binary
	install -D -t $(DESTDIR)$(PREFIX)/bin bin/dropsight bin/dropsight-agent

virtual:
	internal/lab/virtual/build.sh bin/dropsight-virtual

release: binary
	rm -rf dist
	mkdir -p dist bin/package
	deploy/package/stage-docs.sh bin/package/doc
	for shell in bash zsh fish; do bin/dropsight completion $$shell >bin/package/completion.$$shell || exit; done
	set -e; for arch in $(ARCHES); do $(foreach name,$(names), \
		GOOS=linux GOARCH=$$arch $(build) $(tags.$(name)) -o bin/package/$(name) ./cmd/$(name); \
		cp bin/package/$(name) dist/$(name)-linux-$$arch; \
		ARCH=$$arch VERSION=$(version) $(nfpm) package --config deploy/package/$(name)/nfpm.yaml --packager deb --target dist/; \
		ARCH=$$arch VERSION=$(subst -,.,$(version)) $(nfpm) package --config deploy/package/$(name)/nfpm.yaml --packager rpm --target dist/; \
	) done
	cd dist && sha256sum dropsight* >SHA256SUMS
