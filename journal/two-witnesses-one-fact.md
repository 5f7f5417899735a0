# Three wrong matches after "two of three"

**Who found them.** An independent test of the operator's tools, on the fix in [two-of-three](two-of-three.md). The first two came with that fix.

| how it showed | cause | fix | test |
|---|---|---|---|
| A leaf that was renamed to a retired leaf's name got its id, pause and silence | A device counted as returned by its name and any one address, and an anycast gateway is on every leaf | Only an address that it alone has counts, and none of its addresses may come from another device | `TestALeafThatTakesARetiredNameStaysItself` |
| Two leaves without loopbacks that traded spine ports traded pauses | The /31s stayed with the spines' ports, so "address" and "place" were one fact, and outvoted the name | Such an address does not count against a name. The hosts' addresses then decide | `TestAddressesOfCablesDoNotOutvoteANameAndItsHosts` |
| Renumbering one end of two parallel cables from 0, 1 to 1, 2 moved a silence to the other cable | The end that came first in the file was believed | The end that kept more of its ports is believed | `TestParallelCablesKeepTheirIDsWhenOneEndIsRenumbered` |

Each test fails without its fix.

**Our wrong guess** was that the three witnesses are independent. A vote is only as good as that.

**What it cost.** Two spines without loopbacks that trade names are now in doubt, since trading all their cables gives the same file.
That load is refused if either is paused, silenced or faulty. A retired switch that returns with an address from another device is matched as any other, and by its name last.
