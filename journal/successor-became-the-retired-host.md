# A renaming turned a live host into a retired one

**Found** by an independent test of the operator's tools. A paused host was retired. Another host got its address, and in a later load its name. That renaming paused it.

**Cause.** Our own fix for hosts that return in place of a loaner: a departed host's name and address beat a live host's address and port.

**Fix.** The files are alike in both cases, but the history is not. A loaner comes with the address, and a successor had another before. If that one also keeps its port, it stays itself.

**Limit.** A new machine that comes with a retired one's address, and later gets its name, cannot be told from a loaner. It becomes the retired one, whose pause or revocation is listed and can be lifted.

**Test.** `TestAHostThatInheritsAnAddressAndThenItsNameStaysItself`. `TestAHostThatReturnsInPlaceOfALoanerGetsItsIDBack` is the opposite case.
