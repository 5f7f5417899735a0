# Reports stay until they are read

**Found by** an independent test of the collectors.

Retention ignored how far the locator had read, so half of the faults in backlogs got no finding. It now spares unread reports.
For 15 s more it spares them within the newest half of the room, or they would go as noise before their finding exists. Test: `TestReportsStayUntilTheyAreRead`.

**Cost.** Reports can pass their room for a while. Uploads get 429 once unread ones fill half of it, or 16 MiB if that is more.
