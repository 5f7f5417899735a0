# `between` took an address for today's host

**Found** by an independent test of the operator's tools. Loss harmed the way to a host, which was later retired. Once its address was given to a host in another rack, the same question by address turned from `harmed` to "clean, watched throughout".

**Cause.** The topologies of the span were searched only for addresses that today's lacks.

**Fix.** They always are. The address stands for the last host that had it in the span, and any time in which another had it is not watched.

**Test.** `TestAnAddressStandsForTheHostThatHadItThen`.

**Cost.** A question by address reads each earlier topology of its span. Over a change of owner it cannot be `clean`, and says `no_path` for the earlier part.
