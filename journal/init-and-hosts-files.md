# `init` overwrote hosts' private keys

**Found** by an independent test of the operator's tools: `DIR/hosts/web1.pem`, from the operator's own authority, was replaced by a plain `init`.

**Cause.** `init` shares its writing with `--rotate`, which reissues every host's file, but checked only the six files of its own.

**Fix.** It refuses if there is any host's file. Going ahead and leaving them would have been worse: `issue --topology` keeps files that exist, and those of an earlier fleet are dead.
`--rotate` and `--retire` had the same mistake, and now leave another authority's files alone.

**Test.** `TestFilesOfAnotherAuthorityAreNeverOverwritten`.
