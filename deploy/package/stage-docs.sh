#!/bin/sh
# Copies the manual and the files that it describes into a folder, laid out as in the repository.
# Links to the source, which no package has, become plain text.
#
# usage, from the repository's root: stage-docs.sh DIR
set -eu
rm -rf "$1"
mkdir -p "$1"
cp -r --parents README.md CHANGELOG.md docs deploy/grafana deploy/helm deploy/kubernetes deploy/netbox deploy/prometheus deploy/webhook "$1"
source='(\.\./)?(\.ci|bench|cmd|internal|journal|scenarios|LICENSE|Makefile)'
sed -i -E "s!\[([^][]*)\]\($source[^)]*\)!\1!g" "$1"/*.md "$1"/docs/*.md
