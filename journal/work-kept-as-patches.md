# Work that is kept as patches

The product's code is that of 9ddc6ad6, which passed all 17 stages of CI. Twenty later commits did not, so they were taken out again.
Only the fix for `TestRunDelayFollowsNewThreads`, which [failed by chance](chance-failures-counted.md), was put back.

    git am journal/patches/reviewed-fixes.mbox
    git apply journal/patches/test-trains.patch      # optional
    git apply journal/patches/count-and-fit.patch    # unfinished

## What `reviewed-fixes.mbox` has

- **Fixes for regressions that the product still has.** [A disk that is rolled back](revocations-and-a-rolled-back-disk.md) undoes revocations. [A stopped agent in a dark rack](stopped-agent-in-a-dark-rack.md), a rack without agents, a swamped leader or a sick rack [stops every drain](open-leads-drains-and-pages.md). The cure for racks without agents has two holes, which that entry lists.
- **Four checks made as strict as they were,** and about 20 tests that are expected to fail, with their rows in the known issues. [The review](changed-checks-reviewed.md) has them. Ids such as `page-overstates` and `test-trains` exist only with this patch.
- **[The locator's small changes](a-leader-for-four-thousand-agents.md#the-small-changes),** among them the bound on a hit's counts.

## The runs of CI

| code | result |
|---|---|
| 9ddc6ad6 | All stages passed, in 28 minutes |
| With all but two of the twenty | `unit` failed in [two tests](chance-failures-counted.md), and the run was stopped |
| With all twenty | 14 stages passed. `bgp`, `random_real` and `scenarios` failed |
| 9ddc6ad6 with this journal, `unit` and `lint` only | `TestRunDelayFollowsNewThreads` failed, and so did `TestAnMTUHoleBothWays`, which needs a receiver that is never held up |

With all twenty, 13 scenarios, 7 random runs and one step of `TestBlackHoles` failed. The lab called the random runs spoilt, and those that were read had stalled for 1 to 5 s. Many scenarios labelled healthy hosts `paused`.
So the likely cause is that the machine lost time to others, but that is not proven. A repeat of the three stages was stopped within two minutes, with no result.

Two failures were wrong answers, which load must not cause. They may be bug 3.7.

- `TestBlackHoles/a_spine_loops_a_rack` named the spine, but also paged for a list of three links that began with a healthy `agg21:swp1 -> leaf21:swp4`.
- One scenario, with a partition and two faults, blamed the healthy `host-0-1-0-1:eth0 -> tor-0-1-0:swp2`.
