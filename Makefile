# make           the binary for this machine, as bin/dropsight
# make install   the same into $(PREFIX)/bin
# make release   static binaries and Debian packages for amd64 and arm64, in dist/

PREFIX ?= /usr/local
# A tag such as v1.2.0, or else 0.0.0 with the commit's date and hash.
ifndef VERSION
VERSION := $(shell git describe --tags --match 'v[0-9]*' 2>/dev/null || git log -1 --date=format:%Y%m%d%H%M --format=0.0.0+%cd.%h 2>/dev/null || echo 0.0.0)
endif
version := $(VERSION:v%=%)

build := CGO_ENABLED=0 go build -trimpath -ldflags '-s -w -X dropsight/internal/version.release=$(version)'
nfpm := go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2

.PHONY: binary install release

binary:
	$(build) -o bin/dropsight ./cmd/dropsight

install: binary
	install -D bin/dropsight $(DESTDIR)$(PREFIX)/bin/dropsight

release: binary
	rm -rf dist
	mkdir -p dist bin/package
	for shell in bash zsh fish; do bin/dropsight completion $$shell >bin/package/completion.$$shell || exit; done
	set -e; for arch in amd64 arm64; do \
		GOOS=linux GOARCH=$$arch $(build) -o bin/package/dropsight ./cmd/dropsight; \
		cp bin/package/dropsight dist/dropsight-linux-$$arch; \
		ARCH=$$arch VERSION=$(version) $(nfpm) package --config deploy/package/nfpm.yaml --packager deb --target dist/; \
	done
	cd dist && sha256sum dropsight* >SHA256SUMS
