#!/usr/bin/env bash
# Runs every case of the locator's tests on the seeds that CI uses, and prints those that fail, as gaps.txt lists them.
cd "$(dirname "$0")/.." || exit
LOCATE_GAPS=1 LOCATE_SEEDS=${LOCATE_SEEDS:-2} go test -count=1 -timeout 30m . |
	sed -nE 's#^ *--- FAIL: (.*)/seed[0-9]+ .*#\1#p; s#^--- FAIL: (TestSenselessReports) .*#\1#p' | sort -u
