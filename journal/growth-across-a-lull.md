# A link that came back a hundred times worse paged nobody

**Found by** an independent test of the on-call tools. A link paged at 0.05%, was quiet until its finding closed, and then lost 5%. Separately, exactly tenfold growth took over a minute to page in five tries of six.

**Causes.** The store took every return for a page, and measured growth from the new rate. But a return pages only if the finding was acknowledged or its alert has resolved, which takes a minute, and longer for an Alertmanager with a long `group_interval`.
And the rate that had paged was the highest estimate of the first 15 s. Two links that lost 0.05% got 0.054% and 0.066% that way. At 0.5% they read 0.48% to 0.51%, and neither had paged 28 s later.

**Fix.** A rate is forgotten only when every receiver is sure to be paged for a later one. After any other return, growth also counts from the rate before the lull. If the lull was a minute or more, the return may have paged, so growth counts from whichever is lower. A return that late reports show only once it is over goes by its peak.
In the first 15 s the rate that paged now follows sharper estimates downwards too, as long as it lies within their range. Growth counts from eightfold, if the present range reaches tenfold.

| Option | Verdict |
|---|---|
| Decide in each receiver's ledger, which knows whether it paged | Not built. Members of an Alertmanager cluster must agree on the `recurrence` label, and only the store can end an acknowledgement |
| Page for every return | Not built. A link that flaps would page every few seconds |
| An unbiased first rate alone | Not enough. Half of all exactly tenfold growth would still read as less |
| Page when the two ranges allow tenfold | Real ranges are about 30% either way, so sixfold growth would page |

**Tests.** `TestGrowthIsMeasuredFromTheRateThatPaged`, which also holds links that must not page again. On FRR routers the hundredfold return paged in three runs of three, and two links that grew exactly tenfold both paged after 6 s.

**Cost.** Store format 9, since all members must apply a saved finding alike. The old rule holds until the last collector is upgraded. Eightfold growth can page. A receiver whose alert had resolved can get two pages a few seconds apart, for the return and for the growth.
