# Reports that are refused, and links that are too slow

## A refused report counted as delivered

An agent's tallies vouch that every harmed train of their time is in a warning or a saved report. A report that the collectors refuse is set aside, and the mark of delivery moved past it.
So `between` could say `clean` over harm that lay on the agent's disk. This was found by reading.

- Sending no tallies while anything is set aside would blind a host for good after one bad report.
- A host finding for each refusal would appear whenever a claim takes a moment to spread.
- Chosen: tallies rest on a second mark, which stops short of the refused report until it is saved, or until tallies no longer reach back to it after two minutes. The engine already vouches for nothing past unsaved harm, so a refused report without harm costs nothing.

## A backlog over a slow link

A collector gives a request 110 s, and an agent sent up to 512 KiB in one, which takes 38 kbit/s. Below that it tried the same request for ever.
After one timeout the batch now goes in the parts of 256 KiB that larger backlogs use, which takes 19 kbit/s.

Halving further would gain little. One report can have 256 KiB and cannot be split once it is sealed, and a body that brings under 32 KiB in 20 s, or 13 kbit/s, is cut off as a trickle.
Sending every such batch in parts from the start would make a whole fleet stage its backlogs after an outage.
