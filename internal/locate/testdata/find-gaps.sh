#!/usr/bin/env bash
# Runs the locator's tests on the seeds that CI uses, and prints the cases that fail, as gaps.txt lists them. Arguments go to go test.
cd "$(dirname "$0")/.." || exit
LOCATE_GAPS=1 LOCATE_SEEDS=${LOCATE_SEEDS:-2} go test -count=1 -timeout 30m "$@" . |
	awk '$2 == "FAIL:" { if (last != "" && index($3, last "/") != 1) print last; last = $3 } END { if (last != "") print last }' |
	sed -E 's#/seed[0-9]+##' | sort -u
