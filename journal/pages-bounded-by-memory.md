# Large reports took the leader to 5 GB

**Found** by an independent test of the agents' API: 300 valid reports with 65,536 short hits each, where 0.6.0 took 0.7 GB.

**Cause.** A page of saved reports ended at a count, or at 4 MiB as saved. In compact form such a report has 128 KiB, and decoded it has 16 MiB. The sample for the faint loss of `review` had no bound in bytes at all, and held up to 2,500 reports.

**Fix.** `store.Reports` ends every page at 32 MiB of decoded reports, whatever the query. It decodes 256 KiB of records at a time, in parallel, and measures them with `codec.Size`. The sample takes its pages in a scattered order, and ends at 64 MiB.

**The same sample counted one page many times.** Where retention had removed a period's reports, each page of the sample was the first one that remained, and `review` listed healthy links as faint. A page now counts only if it has the very reports that were asked for. A period with no such page is left unmeasured.

**Heartbeats, by reading.** Those that wait for the locator were bounded by their bytes as sent, though decoding may make them 32 times as large. Each now counts as at least a quarter of its memory. One in JSON may take 2 MiB as CBOR, since an entry of `{}` grows to every required field.

**Result.** The leader peaks at 435 MB under the same 300 reports.

**Not kept.**
- Workers that stop at a shared count of bytes. A page's end would depend on scheduling, and virtual runs must repeat.
- A bound in bytes on pages of findings. Released clients take a short page for the end of the list, so they would silently lose findings. Findings are sent as they are saved, so they do not grow, and retention bounds them all.

**Tests.** `TestAPageOfReportsIsBoundedByItsMemory`, `TestASampleOfLargeReportsIsSmall` and `TestASampleHasNoReportsInPlaceOfThoseThatAreGone`.

**Cost.** `BenchmarkAPageOfReports` decodes 2,000 reports on four cores in 8.9 to 9.6 ms, where it took 8.0 to 8.4 ms.
